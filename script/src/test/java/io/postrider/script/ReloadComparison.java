package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.handler.GroupDefinition;
import io.postrider.core.handler.TaskResult;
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

    /**
     * For code whose briefcase is at times unstorable: each of the schedules must give the undisturbed result, or fail in a
     * commit and not in a run, because a shard never skips an event for the former. Returns the number that fail.
     */
    static int countFailingSchedules(GroupDefinition definition, List<?> bodies, String expectedJson) {
        int failureCount = 0;
        for (int commitMask = 0; commitMask < 1 << (bodies.size() - 1); commitMask++) {
            try (TestGroup group = new TestGroup(definition)) {
                if (tryRunSchedule(group, bodies, commitMask | 1 << (bodies.size() - 1))) {
                    assertThat(group.getBriefcaseJson()).isEqualTo(expectedJson);
                } else {
                    failureCount++;
                }
            }
        }
        return failureCount;
    }

    private static boolean tryRunSchedule(TestGroup group, List<?> bodies, int commitMask) {
        for (int index = 0; index < bodies.size(); index++) {
            boolean mustCommit = (commitMask & 1 << index) != 0;
            if (group.handleOne(bodies.get(index), mustCommit) instanceof TaskResult.Failed failure) {
                assertThat(failure.completedCount()).as(failure.message()).isEqualTo(1);
                return false;
            }
            if (mustCommit) {
                group.simulateMove();
            }
        }
        return true;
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
