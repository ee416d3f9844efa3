/** What all the data shards of a host share. */
package dev.flotilla.host.services;
