# An HTTP read of a legal briefcase exhausted the heap

Found by two testers (models): `GET /v1/briefcase` of 50 MB of `Int16Array`s ended in an `OutOfMemoryError`, which could halt the node.

**Cause.** The conversion builds Java collections and a JSON tree, about 30 times the encoded size here, and nothing counted them.

**Fix.** The gateway reads the briefcase's size before it fetches it. A scan of the value then estimates the tree, which waits for the budget that request
parsing uses, and is refused if the heap lacks the space. Message bodies and descriptions take the same path.
A streaming converter would serve such values, but cycles and references need the decoded graph; it was not built.

**Test.** `LargeResponseTest.briefcaseWhoseJsonFormExceedsTheHeapIsRefused`.

**Cost.** One more round trip per briefcase read, and one more pass over each value. The estimate can refuse a value that would just fit.
