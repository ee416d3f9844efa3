# On a full link, one account's answers starved another's larger ones

- **Promise:** S15, D9
- **State:** fixed
- **Test:** `NettyNetworkTest.anAccountsAnswersNeitherHoldUpNorCrowdOutAnothers`
- **Cost:** an account's own messages of over 8 KiB keep their order on a full link, and each is copied once more; not measured

Found by an independent test of the edge. Beside 40 clients that read 150 KB each, another account's read of 200 KB got no byte in 34 s, and then 504.

**Cause.** A connection always sent the message with the fewest bytes left. Messages of up to 128 KiB went ahead of all parts, in one line.

**Fix.** Queries and their answers name their account. `SendQueue` orders messages by when they would end if the link were shared equally among
accounts. Once a socket is behind, messages of over 8 KiB take their turn there too.

**Designs that were dropped.** A part for each account in turn leaves every account's message half sent, and the receiver holds each whole. Giving the oldest
message every other part still leaves a middling one behind an account that sends both large and small ones.

The script failed before the fix, and holds with it.
