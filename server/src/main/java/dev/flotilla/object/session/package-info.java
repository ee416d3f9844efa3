/** The databases that SQL sessions see. */
package dev.flotilla.object.session;
