/**
 * libSQL's vectors: their types, their forms as text and as blobs, and the functions of SQL on
 * them. The formats and the errors' words are libSQL's, because apps depend on both.
 */
package dev.flotilla.sqlite.vector;
