# Over HTTPS, a client that shut down its sending side got no answer

- **Promise:** P10
- **State:** fixed
- **Test:** `e2e/src/deployment.test.ts`, "answers a client that ends its side of TLS after the request"
- **Cost:** clients' TLS runs on the JDK's engine, not BoringSSL; not measured

Found by an independent test of the edge. Inserts that were followed by a `close_notify` were applied, and not answered.

**Cause.** Netty's engine for BoringSSL closes both directions when it reads a `close_notify`, though TLS 1.3 has it close one. The edge also took only TCP's FIN for the
end of input.

**Fix.** Clients' connections use the JDK's engine, and a `close_notify` ends the input. That engine lets a client of TLS 1.2 renegotiate, so nodes turn that off. Links
between nodes keep BoringSSL. TLS 1.2 has no half-close: there a `close_notify` ends the connection, as its standard says.

The script failed before the fix, and holds with it.
