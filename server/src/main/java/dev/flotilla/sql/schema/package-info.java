/** What a database's schema defines, and what its indexes and stored columns rest on. */
package dev.flotilla.sql.schema;
