/** What a tenant's statement may do: the authorizer, the PRAGMAs and the added functions. */
package dev.flotilla.sql.sandbox;
