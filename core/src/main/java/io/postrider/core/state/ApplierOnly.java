package io.postrider.core.state;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Marks a method that changes replicated state. A call outside an applier would change only one replica. */
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.METHOD)
public @interface ApplierOnly {}
