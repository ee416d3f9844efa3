# The D1 binding refused a text that was cut inside an emoji

- **Promise:** Your own queries stay as they are
- **State:** fixed
- **Test:** "takes a text that was cut inside an emoji" in `e2e/src/d1/binding.ts`
- **Cost:** none

The outside test of the clients found it. D1 stores U+FFFD for half of a surrogate pair, and the binding passed the half on, which the edge refuses.

**Fix.** The binding mends every string of its request, in values and in SQL alike.
