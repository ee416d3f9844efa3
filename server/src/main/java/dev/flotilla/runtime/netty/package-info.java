/** The production loop, on Netty's epoll. */
package dev.flotilla.runtime.netty;
