package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Runs the same messages on a briefcase that stays live, and on one that is committed and loaded between runs. */
final class ReloadComparison {
    private ReloadComparison() {}

    /** Returns the final briefcase as JSON, which must be the same for every schedule of commits. */
    static String compareSchedules(GroupDefinition definition, List<?> bodies) {
        String expected = runSchedule(definition, bodies, bodies.size(), Integer.MAX_VALUE);
        String subject = new String(definition.code().content(), StandardCharsets.UTF_8) + "\n" + bodies;
        assertThat(runSchedule(definition, bodies, 1, 1))
                .as("reload after each run: %s", subject)
                .isEqualTo(expected);
        assertThat(runSchedule(definition, bodies, 2, 3))
                .as("reload after 3 commits: %s", subject)
                .isEqualTo(expected);
        return expected;
    }

    private static String runSchedule(
            GroupDefinition definition, List<?> bodies, int runsPerCommit, int commitsPerReload) {
        try (TestGroup group = new TestGroup(definition)) {
            int commitCount = 0;
            for (int start = 0; start < bodies.size(); start += runsPerCommit) {
                group.commit(bodies.subList(start, Math.min(start + runsPerCommit, bodies.size()))
                        .toArray());
                if (++commitCount % commitsPerReload == 0) {
                    group.simulateMove();
                }
            }
            return group.getBriefcaseJson();
        }
    }
}
