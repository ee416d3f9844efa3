/** Fetches sign-in providers' keys from URLs that tenants choose. */
package dev.flotilla.node.keys;
