# An empty `$bigint` gave status 500

- **Found by:** a tester (a model).
- **Symptom:** `{"$bigint": ""}` failed a whole array, and hid the results of its other items.
- **Cause:** Jackson's parser throws `StringIndexOutOfBoundsException` for an empty text.
- **Fix:** The conversion refuses it as `INVALID_ARGUMENT`.
- **Test:** `RepeatedRequestTest.bigIntWithoutDigitsIsAnInvalidArgument`.
