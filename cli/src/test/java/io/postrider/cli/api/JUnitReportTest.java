package io.postrider.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.cli.support.Commands;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xml.sax.InputSource;

class JUnitReportTest {
    @Property(tries = 50, seed = "1")
    void textSurvivesParsing(@ForAll("generateMarkup") String text) throws XPathExpressionException {
        String xml = formatFailure(text);

        for (String path : List.of("//testsuite/@name", "//testcase/@name", "//failure/@message", "//failure")) {
            assertThat(evaluateXPath(xml, path)).isEqualTo(text);
        }
    }

    @Provide
    Arbitrary<String> generateMarkup() {
        return Arbitraries.of(
                        "<", ">", "&amp;", "\"", "'", "]]>", "<!--", "\n", "\r", "\t", " ", "é", "😀", "\u0085", "$1")
                .list()
                .ofMaxSize(12)
                .map(parts -> "a" + String.join("", parts));
    }

    @Test
    void charactersThatXmlForbidsAreEscaped() throws XPathExpressionException {
        assertThat(evaluateXPath(formatFailure("\0\u001b[31m\ud800"), "//failure"))
                .isEqualTo("\\u0000\\u001b[31m\\ud800");
    }

    @Test
    void scriptFunctionCountsVerdictsBySuite(@TempDir Path directory) throws Exception {
        Path script = Files.writeString(directory.resolve("report.js"), """
                writeJUnitReport(args[0], [
                  { suite: 'a', name: 'passed', failure: '', error: null, skipped: false, timeMs: 1500 },
                  { suite: 'b', name: 'error', error: new TypeError('no probe') },
                  { suite: 'a', name: 'failed', failure: { celsius: 91 } },
                  { suite: 'b', name: 'skipped', skipped: true },
                ]);
                """);
        Path report = directory.resolve("reports/junit.xml");
        Commands.runCommand("run", script.toString(), report.toString()).requireSuccess();
        String xml = Files.readString(report);

        assertThat(evaluateXPath(xml, "concat(/*/@tests, /*/@failures, /*/@errors, /*/@skipped)"))
                .isEqualTo("4111");
        assertThat(evaluateXPath(xml, "//testsuite[@name='a' and @tests=2]/@time"))
                .isEqualTo("1.500");
        assertThat(evaluateXPath(xml, "//failure")).isEqualTo("{ celsius: 91 }");
        assertThat(evaluateXPath(xml, "//error")).contains("TypeError: no probe", "report.js:3");
    }

    private static String formatFailure(String text) {
        return JUnitReport.formatReport(
                List.of(new JUnitReport.TestCase(text, text, 0, Map.of(JUnitReport.Verdict.FAILURE, text))));
    }

    private static String evaluateXPath(String xml, String path) throws XPathExpressionException {
        return XPathFactory.newInstance().newXPath().evaluate(path, new InputSource(new StringReader(xml)));
    }
}
