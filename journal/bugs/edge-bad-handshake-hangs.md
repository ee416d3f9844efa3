# A WebSocket handshake with a wrong Connection header got no answer

- **Promise:** D10, P13
- **State:** fixed
- **Test:** `RequestFuzzTest.http`, seed 134
- **Cost:** none

Found by the project's fuzzer of requests, once [edge-dump-slots-leak](edge-dump-slots-leak.md) had stopped a future from swallowing exceptions.

**Cause.** The edge took any `Connection` header that contained "upgrade", and Netty wants that as one of its tokens. Netty threw after the connection had been handed over, and nothing answered or closed it.

**Fix.** The edge asks for the token, and answers 400. The test failed before this change and passes with it. It was not tried on running nodes.
