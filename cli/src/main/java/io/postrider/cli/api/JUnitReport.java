package io.postrider.cli.api;

import java.io.StringWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.transform.OutputKeys;
import javax.xml.transform.TransformerConfigurationException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.sax.SAXTransformerFactory;
import javax.xml.transform.sax.TransformerHandler;
import javax.xml.transform.stream.StreamResult;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.AttributesImpl;

/** Writes test cases in the JUnit XML format. */
final class JUnitReport {
    private static final Pattern INVALID_XML_CHARACTER =
            Pattern.compile("[^\\t\\n\\r\\x20-\\x{D7FF}\\x{E000}-\\x{FFFD}\\x{10000}-\\x{10FFFF}]");

    /** A way in which a case does not pass. */
    enum Verdict {
        FAILURE("failures"),
        ERROR("errors"),
        SKIPPED("skipped");

        private final String countAttribute;

        Verdict(String countAttribute) {
            this.countAttribute = countAttribute;
        }

        String getElementName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** A case with the explanation of each of its verdicts. It passes if it has none. */
    record TestCase(String suite, String name, long timeMs, Map<Verdict, String> verdicts) {}

    // Unlike XMLStreamWriter, this serializer preserves tabs and line breaks in attributes.
    private final TransformerHandler serializer;

    private JUnitReport(StringWriter text) throws TransformerConfigurationException {
        serializer = ((SAXTransformerFactory) TransformerFactory.newDefaultInstance()).newTransformerHandler();
        serializer.getTransformer().setOutputProperty(OutputKeys.INDENT, "yes");
        serializer.setResult(new StreamResult(text));
    }

    static String formatReport(List<TestCase> cases) {
        StringWriter text = new StringWriter();
        try {
            new JUnitReport(text).writeDocument(cases);
        } catch (SAXException | TransformerConfigurationException exception) {
            throw new IllegalStateException("cannot serialize the JUnit report", exception);
        }
        return text.toString();
    }

    private void writeDocument(List<TestCase> cases) throws SAXException {
        Map<String, List<TestCase>> suites = new LinkedHashMap<>();
        cases.forEach(testCase ->
                suites.computeIfAbsent(testCase.suite(), _ -> new ArrayList<>()).add(testCase));
        serializer.startDocument();
        startSuite("testsuites", "postrider", cases);
        for (Map.Entry<String, List<TestCase>> suite : suites.entrySet()) {
            startSuite("testsuite", suite.getKey(), suite.getValue());
            for (TestCase testCase : suite.getValue()) {
                writeCase(testCase);
            }
            endElement("testsuite");
        }
        endElement("testsuites");
        serializer.endDocument();
    }

    private void startSuite(String elementName, String suiteName, List<TestCase> cases) throws SAXException {
        List<String> attributes = new ArrayList<>(List.of("name", suiteName, "tests", Integer.toString(cases.size())));
        for (Verdict verdict : Verdict.values()) {
            long count = cases.stream()
                    .filter(testCase -> testCase.verdicts().containsKey(verdict))
                    .count();
            attributes.addAll(List.of(verdict.countAttribute, Long.toString(count)));
        }
        attributes.addAll(List.of(
                "time", formatSeconds(cases.stream().mapToLong(TestCase::timeMs).sum())));
        startElement(elementName, attributes.toArray(String[]::new));
    }

    private void writeCase(TestCase testCase) throws SAXException {
        startElement(
                "testcase",
                "name",
                testCase.name(),
                "classname",
                testCase.suite(),
                "time",
                formatSeconds(testCase.timeMs()));
        for (Map.Entry<Verdict, String> verdict : testCase.verdicts().entrySet()) {
            String elementName = verdict.getKey().getElementName();
            startElement(elementName, "message", verdict.getValue());
            char[] text = escapeInvalidCharacters(verdict.getValue()).toCharArray();
            serializer.characters(text, 0, text.length);
            endElement(elementName);
        }
        endElement("testcase");
    }

    private void startElement(String name, String... attributeNamesAndValues) throws SAXException {
        AttributesImpl attributes = new AttributesImpl();
        for (int index = 0; index < attributeNamesAndValues.length; index += 2) {
            String attributeName = attributeNamesAndValues[index];
            String value = escapeInvalidCharacters(attributeNamesAndValues[index + 1]);
            attributes.addAttribute("", attributeName, attributeName, "CDATA", value);
        }
        serializer.startElement("", name, name, attributes);
    }

    private void endElement(String name) throws SAXException {
        serializer.endElement("", name, name);
    }

    private static String formatSeconds(long timeMs) {
        return BigDecimal.valueOf(timeMs, 3).toPlainString();
    }

    /** XML 1.0 cannot represent most control characters or unpaired surrogates, even as character references. */
    private static String escapeInvalidCharacters(String text) {
        return INVALID_XML_CHARACTER
                .matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(
                        "\\u" + HexFormat.of().toHexDigits(match.group().charAt(0))));
    }
}
