package io.postrider.transport;

import static io.postrider.transport.TlsRecordSizer.FULL_RECORD_BYTES;
import static io.postrider.transport.TlsRecordSizer.SMALL_RECORD_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TlsRecordSizerTest {
    private final TlsRecordSizer sizer = new TlsRecordSizer();

    @Test
    void recordsAreSmallOnlyWhileTheConnectionStartsSlowly() {
        assertThat(chooseRecordBytes(100, 0)).isEqualTo(SMALL_RECORD_BYTES);
        assertThat(chooseRecordBytes(100_000, 100)).isEqualTo(SMALL_RECORD_BYTES);
        assertThat(chooseRecordBytes(100, 200)).isEqualTo(FULL_RECORD_BYTES);
        assertThat(chooseRecordBytes(100, 350)).isEqualTo(FULL_RECORD_BYTES);
        assertThat(chooseRecordBytes(100_000, 600)).isEqualTo(SMALL_RECORD_BYTES);
    }

    private int chooseRecordBytes(long byteCount, long nowMs) {
        return sizer.chooseRecordBytes(byteCount, TimeUnit.MILLISECONDS.toNanos(nowMs));
    }
}
