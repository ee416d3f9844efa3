/** The memory and the files that a stream may use, and the failures that end its request. */
package dev.flotilla.sql.resource;
