/** What a host knows of whether its requests' clients still wait, and of how old that news is. */
package dev.flotilla.object.client;
