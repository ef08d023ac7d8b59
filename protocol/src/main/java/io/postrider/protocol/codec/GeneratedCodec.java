package io.postrider.protocol.codec;

import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;

/** The superclass of what {@link RecordCodecGenerator} generates. A virtual call costs less than an interface call. */
public abstract class GeneratedCodec {
    public abstract void write(ByteWriter writer, Object value);

    public abstract Object read(ByteReader reader);

    /** Returns the codecs of the components of the class that {@code lookup} belongs to. */
    protected static Codec<?>[] getCodecs(MethodHandles.Lookup lookup) throws IllegalAccessException {
        return MethodHandles.classData(lookup, ConstantDescs.DEFAULT_NAME, Codec[].class);
    }
}
