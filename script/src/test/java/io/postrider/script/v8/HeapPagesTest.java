package io.postrider.script.v8;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HeapPagesTest {
    @Test
    void onlyWholeHugePagesOfTheHeapAreCollapsed() {
        String mappings = """
                e0000000-e09d5000 rw-p 00000000 00:00 0
                2a2600000000-2a2600f00000 ---p 00000000 00:00 0
                2a2600f40000-2a2602700000 rw-p 00000000 00:00 0\s
                2a2602740000-2a2602900000 rw-p 00000000 00:00 0
                2a2603000000-2a2604000000 rw-p 00000000 fe:00 2213791    /lib/file
                2a2700000000-2a2700700000 rw-p 00000000 00:00 0          [anon:v8-sandbox]
                7f5188ffb000-7f51897fb000 rw-p 00000000 00:00 0
                ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0  [vsyscall]
                """;
        assertThat(HeapPages.listHeapRanges(mappings, List.of(0x2a2700000100L)))
                .containsExactly(
                        new HeapPages.Range(0x2a2601000000L, 0x1600000),
                        new HeapPages.Range(0x2a2700000000L, 0x600000));
    }
}
