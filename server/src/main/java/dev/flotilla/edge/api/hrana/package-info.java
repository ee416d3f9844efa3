/** The endpoints below a database's URL, which run SQL or move a whole database. */
package dev.flotilla.edge.api.hrana;
