# After `migrate()`, a libSQL client left its proxy for the edge's inner address

- **Promise:** behind a proxy, libSQL keeps `foreign_keys = off` or gets 400
- **State:** fixed
- **Test:** `e2e/src/libsql-proxy.test.ts`
- **Cost:** an edge with an `http` `public_url` no longer gives its own address. A client that goes there past that URL gets 400 for a lone `PRAGMA foreign_keys = off`, as it already did with an `https` one.

**Found by** the tester of clients, as a regression against 0.4.0. The proxy set `Host` to its upstream and added no forwarding header, as a bare `proxy_pass` of nginx is documented to do.
After one `migrate()` the client wrote straight to the upstream, with its token in the clear. With that address out of reach, 5 of 5 writes failed.

**Cause.** [The edge keeps the setting in a URL](sync-migrate-deletes-children.md). It took a request for a direct one unless it had one of four headers that proxies add, and it preferred that guess even to a `public_url`.

**Fix.** A `public_url` alone decides, if there is one. Without one, the request must be exactly as libSQL writes it: HTTP/1.1, with only libSQL's own fields, in its order and spelling.
Any other gets no URL, so `migrate()` runs on its stream and a lone `PRAGMA` gets 400. A later libSQL with a new field would fail in that same safe way.

**What no edge can tell.** A relay that replaces the value of `Host` and changes no other byte delivers the very request of a direct client. Such a fleet needs its `public_url`.

**Options that were reasoned through and dropped.**

- Add `X-Real-IP` and others to the list. The proxy of the find adds none.
- Give a URL only with a `public_url`. Every direct client of `flotilla up` would get 400 for a `PRAGMA` that 0.4.0 accepted.
- Never give `migrate()` a URL. An app that itself sends the same spelling would then have its keys on again after one transaction, with no error.
