# User tokens with lists in their claims ended the edge

- **Promise:** An idle listener takes under 6 KB
- **State:** fixed
- **Test:** `TokenWeightsTest`, `ConnectionWeightsTest`
- **Cost:** The cache has room for about 50,000 usual tokens, and had 100,000. It now grows with the budget.

The tester of limits had 6,000 users listen, each with nested lists in a token of under 8,000 characters.

**Cause.** Claims were kept as a tree, 30 times their text, and every holder of a token weighed only its length.

**Fix.** Lists and objects are kept as their JSON. A token knows its weight, by its length and its number of names, and the caches, sockets, listeners and requests that hold it pay that.
