package io.postrider.agent.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouteTest {
    @ParameterizedTest
    @CsvSource({
        "lab/+/probe=rig/$1, lab/17/probe, rig/17",
        "lab/+/probe=rig/$1, lab/17/probe/a,",
        "lab/+/probe=rig/$1, lab/17,",
        "lab/+/probe=rig/$1, lab/$1\\/probe, rig/$1\\",
        "+/+/#=$2-$1:$3, a/b/c/d, b-a:c/d",
        "lab/#=all, lab, all",
        "lab/#=all, labs,",
        "#=all, $SYS/load,",
        "$SYS/#=all, $SYS/load, all",
        "a=b/ü=rig, a=b/ü, rig"
    })
    void topicMapsToItsMailbox(String route, String topic, String expected) {
        assertThat(Route.parse(route).findMailbox(topic)).isEqualTo(expected);
    }
}
