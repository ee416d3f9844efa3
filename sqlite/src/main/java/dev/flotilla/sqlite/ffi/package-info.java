/** Calls into C, and native memory by address. Only the packages of {@code sqlite} may use it. */
package dev.flotilla.sqlite.ffi;
