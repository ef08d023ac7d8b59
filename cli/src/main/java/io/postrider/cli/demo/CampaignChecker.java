package io.postrider.cli.demo;

import io.postrider.bench.device.DeviceFleet;
import io.postrider.bench.device.DeviceModel;
import io.postrider.client.PostriderClient;
import io.postrider.protocol.client.EncodedValue;
import io.postrider.protocol.client.Selector;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/** Compares the report and briefcases of {@code examples/campaign.js} with results computed from the fleet's seed. */
final class CampaignChecker {
    private final DeviceFleet fleet;
    private final Map<String, Map<String, EncodedValue>> briefcasesByGroup = new HashMap<>();
    private final Map<String, String> failuresByMailbox = new HashMap<>();
    private final List<String> mismatches = new ArrayList<>();

    CampaignChecker(DeviceFleet fleet) {
        this.fleet = fleet;
    }

    List<String> findMismatches(PostriderClient client, Path reportFile) throws IOException {
        readReport(reportFile);
        for (String group : List.of("limits", "alarms", "sensorRange")) {
            briefcasesByGroup.put(
                    group, client.getBriefcases(Selector.of("rig/*"), group).join());
        }
        briefcasesByGroup.put(
                "summary",
                client.getBriefcases(Selector.of("summary/*"), "summary").join());
        int[] failureCountsBySite = new int[fleet.siteCount()];
        for (int rig = 0; rig < fleet.rigCount(); rig++) {
            failureCountsBySite[fleet.getSiteIndex(rig)] += checkRig(rig);
        }
        for (int site = 0; site < fleet.siteCount(); site++) {
            checkField("summary/site-" + site, "summary", "failureCount", failureCountsBySite[site]);
        }
        return mismatches;
    }

    /** Returns the number of failed cases in the report. */
    long getFailedCount() {
        return failuresByMailbox.values().stream()
                .filter(failure -> !failure.isEmpty())
                .count();
    }

    /** Returns how many failures the rig must have sent to its site's summary. */
    private int checkRig(int rig) {
        String mailbox = fleet.getMailbox(rig);
        int messageCount = fleet.getMessageCount(rig);
        int overheatCount = 0;
        int alarmCount = 0;
        List<String> failedTests = new ArrayList<>();
        for (int sequence = 1; sequence <= messageCount; sequence++) {
            Map<String, Object> body = fleet.createBody(rig, sequence);
            if (body.get("celsius") instanceof Double celsius && celsius > DeviceModel.MAX_CELSIUS) {
                overheatCount++;
            } else if (body.get("passed") instanceof Boolean passed && !passed) {
                failedTests.add(String.valueOf(body.get("name")));
            } else if ("alarm".equals(body.get("kind"))) {
                alarmCount++;
            }
        }
        checkField(mailbox, "limits", "messageCount", messageCount);
        checkField(mailbox, "alarms", "soakCount", alarmCount);
        // The live attach has no fixed position, but the group must see every message from its first one on.
        int firstSequence =
                readField(mailbox, "sensorRange", "firstSequence") instanceof Integer sequence ? sequence : 0;
        checkField(mailbox, "sensorRange", "messageCount", firstSequence == 0 ? 0 : messageCount - firstSequence + 1);

        List<String> reasons = new ArrayList<>();
        if (overheatCount > 0) {
            reasons.add(overheatCount + " readings above " + DeviceModel.MAX_CELSIUS + " °C");
        }
        if (!failedTests.isEmpty()) {
            reasons.add("failed " + String.join(", ", failedTests));
        }
        if (messageCount < fleet.messagesPerRig()) {
            reasons.add("heartbeat missing");
        }
        compareValues(mailbox + " verdict", String.join("; ", reasons), failuresByMailbox.get(mailbox));
        return overheatCount + failedTests.size();
    }

    private void checkField(String mailbox, String group, String field, int expected) {
        compareValues(mailbox + " " + group + "." + field, expected, readField(mailbox, group, field));
    }

    private @Nullable Object readField(String mailbox, String group, String field) {
        EncodedValue briefcase = briefcasesByGroup.getOrDefault(group, Map.of()).get(mailbox);
        return briefcase != null && briefcase.decode() instanceof Map<?, ?> fields ? fields.get(field) : null;
    }

    private void compareValues(String subject, Object expected, @Nullable Object actual) {
        if (!expected.equals(actual)) {
            mismatches.add(subject + ": expected '" + expected + "', got '" + actual + "'");
        }
    }

    private void readReport(Path reportFile) throws IOException {
        try {
            NodeList cases = DocumentBuilderFactory.newDefaultInstance()
                    .newDocumentBuilder()
                    .parse(reportFile.toFile())
                    .getElementsByTagName("testcase");
            for (int index = 0; index < cases.getLength(); index++) {
                Element testCase = (Element) cases.item(index);
                failuresByMailbox.put(
                        testCase.getAttribute("name"), testCase.getTextContent().strip());
            }
        } catch (SAXException | ParserConfigurationException exception) {
            throw new IOException("cannot parse " + reportFile, exception);
        }
    }
}
