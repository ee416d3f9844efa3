/** A Hrana stream, and the pipelines of requests that it runs. */
package dev.flotilla.sql.pipeline;
