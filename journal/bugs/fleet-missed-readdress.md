# A node that was down while the routing nodes were readdressed never found the fleet

- **Promise:** O6, O4
- **State:** fixed
- **Test:** `NettyNetworkTest.aKnownNodeShowsItsRecordTooSinceItsAddressMayBeNew`
- **Cost:** none

**Found by** an independent test of fleet operations.

**How it showed.** The node came back with its old file, and stayed without routing though every routing node called it.

**Cause.** A caller's handshake carries its published record, but that was taken only from a stranger.

**Fix.** It is taken from any caller that has proved itself, if it is later than the one that is known.
