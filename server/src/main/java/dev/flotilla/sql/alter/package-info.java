/** Work that takes several statements of ours: changing a column, and upgrading indexes. */
package dev.flotilla.sql.alter;
