/**
 * An HTTP/1.1 server on the node's own loop, with bounds on connections, bodies and the bytes in
 * flight. It knows no routes: {@code edge.api} supplies them.
 */
package dev.flotilla.edge.http;
