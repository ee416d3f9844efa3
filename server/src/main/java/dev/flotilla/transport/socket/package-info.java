/** What lies between frames and a TCP socket: TLS, buffers, congestion control and added delay. */
package dev.flotilla.transport.socket;
