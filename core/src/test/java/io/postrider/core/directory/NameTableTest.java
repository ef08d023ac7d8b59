package io.postrider.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.protocol.model.Glob;
import io.postrider.protocol.model.MailboxLocation;
import io.postrider.protocol.rpc.DirectoryRequest.NamedLocation;
import io.postrider.protocol.rpc.DirectoryResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class NameTableTest {
    @Property(seed = "1", tries = 3000)
    void globAgreesWithRegularExpression(
            @ForAll @Chars({'a', 'b', '*'}) @StringLength(max = 6) String pattern,
            @ForAll @Chars({'a', 'b'}) @StringLength(max = 6) String name) {
        assertThat(new Glob(pattern).matchesName(name)).isEqualTo(name.matches(pattern.replace("*", ".*")));
    }

    @Property(seed = "1", tries = 100)
    void snapshotIgnoresConcurrentChanges(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        NameTable table = new NameTable();
        for (int index = 0; index < 1000; index++) {
            changeRandomName(table, random);
        }
        List<NamedLocation> expected = table.listNames(new Glob("*"), "").entries();
        List<NamedLocation> actual = new ArrayList<>();
        for (Iterator<NamedLocation> snapshot = table.openSnapshot(); snapshot.hasNext(); ) {
            actual.add(snapshot.next());
            for (int count = random.nextInt(6); count > 0; count--) {
                changeRandomName(table, random);
            }
        }
        actual.sort(Comparator.comparing(NamedLocation::name));
        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void listingScansOnlyThePrefixRangeInBoundedPages() {
        NameTable table = new NameTable();
        for (int index = 0; index < 20_000; index++) {
            for (String prefix : List.of("alert/", "rig/", "zone/")) {
                table.addName(prefix + index, new MailboxLocation(1, 9, 1));
            }
        }
        List<String> names = new ArrayList<>();
        int pageCount = 0;
        for (String afterName = ""; afterName != null; pageCount++) {
            DirectoryResponse.Names page = table.listNames(new Glob("rig/*7"), afterName);
            page.entries().forEach(entry -> names.add(entry.name()));
            afterName = page.nextAfterName();
        }
        assertThat(names).hasSize(2000).isSorted().doesNotHaveDuplicates();
        assertThat(pageCount).isEqualTo(Math.ceilDiv(20_000, NameTable.MAX_SCANNED_NAMES));
    }

    @Test
    void updatesNeedTheSameMailboxIdAndNeverInsert() {
        NameTable table = new NameTable();
        MailboxLocation current = new MailboxLocation(17, 10, 3);
        table.addName("rig", current);
        table.raiseEpoch("rig", new MailboxLocation(17, 11, 2));
        table.raiseEpoch("rig", new MailboxLocation(9, 11, 8));
        table.removeName("rig", 9);
        table.raiseEpoch("absent", current);
        assertThat(table.listNames(new Glob("*"), "").entries()).containsExactly(new NamedLocation("rig", current));
    }

    private static void changeRandomName(NameTable table, SplittableRandom random) {
        String name = "name/" + random.nextInt(500);
        MailboxLocation location = new MailboxLocation(1, 9, random.nextInt(1000));
        switch (random.nextInt(3)) {
            case 0 -> table.addName(name, location);
            case 1 -> table.raiseEpoch(name, location);
            default -> table.removeName(name, 1);
        }
    }
}
