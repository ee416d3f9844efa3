/**
 * Bearer tokens. Each is a signed statement of what its bearer may reach, so any edge can mint or
 * check one with no look-up, and during a central outage.
 */
package dev.flotilla.auth;
