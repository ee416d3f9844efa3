/** A leader's part in bringing embedded replicas up to date. */
package dev.flotilla.host.sync;
