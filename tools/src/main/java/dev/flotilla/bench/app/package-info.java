/** The apps whose databases are queried: their SQL, and the model that judges each answer. */
package dev.flotilla.bench.app;
