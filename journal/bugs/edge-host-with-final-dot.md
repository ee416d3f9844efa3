# A host name with a final dot did not name its database

- **Promise:** P6
- **State:** fixed
- **Test:** `ApiTest.aQueryNeedsATokenThatFitsItsUrl`
- **Cost:** none

Found by an independent test of the edge. At `a--org.domain.`, database `b`'s token was answered from `b`, where it should be refused: the host did not end in the domain,
so it named nothing, and the token chose. `Urls` now drops the dot.

The same test found that a database named `xn` got a URL that clients refuse, since `xn--org` reads as Punycode. Such a name now gets its URL by path
(`ApiTest.aNameThatWouldPassForPunycodeGoesInThePath`).
