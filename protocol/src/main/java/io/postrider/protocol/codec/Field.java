package io.postrider.protocol.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The bit of a record component in the presence mask, from 0 to 62. A component without this annotation has the
 * number after its predecessor's. Numbers must ascend, and may have gaps. Never reuse a released number.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Field {
    int value();
}
