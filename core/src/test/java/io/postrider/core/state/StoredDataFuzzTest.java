package io.postrider.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.postrider.core.catalog.CatalogCommand;
import io.postrider.core.directory.DirectoryCommand;
import io.postrider.core.mailbox.MailboxPart;
import io.postrider.core.mailbox.SpecHash;
import io.postrider.protocol.codec.ByteReader;
import io.postrider.protocol.codec.Codec;
import io.postrider.protocol.codec.MalformedDataException;
import io.postrider.protocol.codec.Slice;
import io.postrider.protocol.model.BriefcaseChange;
import io.postrider.protocol.model.GroupCode;
import io.postrider.protocol.model.GroupSpec;
import io.postrider.protocol.model.Limits;
import io.postrider.protocol.value.JsonValues;
import io.postrider.protocol.value.Values;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Also a Jazzer target: decoders throw only {@link MalformedDataException}. journal/design/value-format.md has the command. */
public class StoredDataFuzzTest {
    private static final GroupCode CODE = new GroupCode(GroupCode.Language.JAVASCRIPT, new byte[0], "", 0);

    private static final List<Consumer<Slice>> CHECKS = List.of(
            input -> checkCodec(LogEntry.CODEC, input),
            input -> checkCodec(SnapshotItem.CODEC, input),
            input -> checkCodec(MailboxPart.CODEC, input),
            input -> checkCodec(CatalogCommand.CODEC, input),
            input -> checkCodec(DirectoryCommand.CODEC, input),
            StoredDataFuzzTest::checkPages,
            StoredDataFuzzTest::checkParams);

    /** The first byte selects the decoder. */
    public static void fuzzerTestOneInput(byte[] input) {
        try {
            ByteReader reader = new ByteReader(input);
            CHECKS.get(reader.readByte() % CHECKS.size()).accept(reader.readRemaining());
        } catch (MalformedDataException exception) {
            assertThat(exception.getMessage()).isNotBlank();
        }
    }

    @Property(seed = "1", tries = 1000)
    void decodersThrowOnlyMalformedDataException(@ForAll byte[] input) {
        fuzzerTestOneInput(input);
    }

    @Example
    void cyclicParamsHaveDistinctHashes() {
        assertThat(hashParams(HexFormat.of().parseHex("0e030701611105")))
                .isNotEqualTo(hashParams(HexFormat.of().parseHex("0e030701621105")));
    }

    private static <T> void checkCodec(Codec<T> codec, Slice input) {
        Slice encoded = codec.encode(codec.decode(input));
        try {
            assertThat(codec.encode(codec.decode(encoded)).copyBytes()).isEqualTo(encoded.copyBytes());
        } catch (MalformedDataException exception) {
            throw new AssertionError("the codec refuses its own output", exception);
        }
    }

    private static void checkPages(Slice input) {
        List<BriefcaseChange.KeyChange> pages = new ArrayList<>();
        for (ByteReader reader = new ByteReader(input); reader.hasRemaining(); ) {
            pages.add(new BriefcaseChange.KeyChange(Integer.toString(pages.size()), reader.readBytes()));
        }
        byte[] value = Values.encodeBriefcase(new BriefcaseChange.Patch(true, pages));
        assertThat(value.length).isLessThan(16 + 8 * input.length());
        assertThat(JsonValues.toJson(Slice.of(value)).toString()).isNotEmpty();
    }

    private static void checkParams(Slice input) {
        assertThat(hashParams(input.copyBytes())).isNotZero();
        assertThat(JsonValues.toJson(input).toString()).isNotEmpty();
    }

    private static long hashParams(byte[] params) {
        return SpecHash.computeHash(List.of(new GroupSpec("group", CODE, params, null, 0)), null, Limits.DEFAULT);
    }
}
