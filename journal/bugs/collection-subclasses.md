# Paging called the overrides of a collection's subclass

Found by a tester (a model), also in 0.5.0. Freezing a large subclass of `Array` sent each element through its `push` again, `union` used a `Set`'s own iterator, and a typed array with a `length` getter was truncated.

**Cause.** The binding called these members on the user's object.

**Fix.** It uses the built-in members. A class that overrides `buffer`, `byteLength` or `byteOffset` is refused, because the encoders read those in many places.

**Test.** `definitions/collection-subclasses.js` in `HandlerModulesTest`.
