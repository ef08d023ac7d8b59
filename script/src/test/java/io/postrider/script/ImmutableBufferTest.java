package io.postrider.script;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Typed arrays in constants rely on an experimental V8 feature, which each built-in and each compiler must implement. */
class ImmutableBufferTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "bytes[index & 3] = 9",
                "bytes[0]++",
                "bytes['0'] = 9",
                "[bytes[0]] = [9]",
                "bytes.fill(9)",
                "bytes.set([9])",
                "bytes.set(Uint8Array.of(9))",
                "bytes.sort()",
                "bytes.sort((first, second) => first - second)",
                "bytes.reverse()",
                "bytes.copyWithin(0, 1)",
                "bytes.subarray(1)[0] = 9",
                "bytes.setFromHex('09')",
                "bytes.setFromBase64('CQ==')",
                "new Uint16Array(bytes.buffer)[0] = 9",
                "new DataView(bytes.buffer).setUint8(0, 9)",
                "new DataView(bytes.buffer).setFloat32(0, 9)",
                "Array.prototype.fill.call(bytes, 9)",
                "Array.prototype.reverse.call(bytes)",
                "Array.prototype.sort.call(bytes)",
                "Array.prototype.copyWithin.call(bytes, 0, 1)",
                "Object.assign(bytes, [9])",
                "Object.defineProperty(bytes, 0, { value: 9 })",
                "Reflect.set(bytes, 0, 9)",
                "Reflect.set({}, 0, 9, bytes)",
                "Uint8Array.of.call(function () { return bytes; }, 9)",
                "Uint8Array.from.call(function () { return bytes; }, [9])",
                "new TextEncoder().encodeInto('a', bytes)",
                "bytes.buffer.transfer()"
            })
    void constantKeepsItsBytesAlsoInCodeThatWasOptimizedForOtherArrays(String statement) {
        String source = """
                { table: Uint8Array.of(4, 3, 2, 1),
                  onMessage(message, ctx) {
                    const write = (bytes, index) => { try { %s; } catch {} };
                    write(this.table, 0);
                    const scratch = new Uint8Array(4);
                    const warm = (bytes, index) => { %1$s; };
                    for (let index = 0; index < 20000; index++) warm(scratch.length ? scratch : new Uint8Array(4), index);
                    for (let index = 0; index < 100; index++) try { warm(this.table, index); } catch {}
                    ctx.briefcase = this.table.join();
                  } }""".formatted(statement);
        try (TestGroup group = new TestGroup(source)) {
            group.commit(1, 2, 3);
            assertThat(group.getBriefcase()).isEqualTo("4,3,2,1");
        }
    }
}
