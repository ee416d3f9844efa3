/** A leader's part in live updates. */
package dev.flotilla.host.live;
