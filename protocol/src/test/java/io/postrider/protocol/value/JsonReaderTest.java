package io.postrider.protocol.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JsonReaderTest {
    @Test
    void lengthsOfStringsKeysAndNumbersAreNotLimited() {
        String text = "x".repeat(21_000_000);
        String key = "k".repeat(60_000);
        BigInteger number = BigInteger.TEN.pow(1100);

        assertThat(JsonValues.parseJson('"' + text + '"')).isEqualTo(Values.encode(text));
        assertThat(JsonValues.parseJson("{\"" + key + "\":true}")).isEqualTo(Values.encode(Map.of(key, true)));
        assertThat(JsonValues.parseJson(number.toString())).isEqualTo(Values.encode(number));
        assertThat(JsonValues.parseJson("0.5" + "0".repeat(2000))).isEqualTo(Values.encode(0.5));
    }

    @Test
    void keysAreNotRetained() throws IOException {
        byte[] body = ("{\"" + "k".repeat(30_000) + "\":1}").getBytes(StandardCharsets.UTF_8);
        WeakReference<String> key = new WeakReference<>(JsonValues.createReader()
                .readTree(body, 0, body.length)
                .fieldNames()
                .next());

        System.gc();

        assertThat(key.refersTo(null)).isTrue();
    }
}
