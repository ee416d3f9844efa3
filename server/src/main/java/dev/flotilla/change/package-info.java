/** What hosts and edges both need to tell listeners of a database's commits. */
package dev.flotilla.change;
