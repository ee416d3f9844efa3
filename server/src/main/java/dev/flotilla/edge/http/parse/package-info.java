/** Parses the heads and the bodies of HTTP/1.1 requests where they lie. */
package dev.flotilla.edge.http.parse;
