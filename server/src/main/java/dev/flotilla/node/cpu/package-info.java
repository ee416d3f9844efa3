/** How the threads of a process share its cores: the SQL workers, the loops and the bulk work. */
package dev.flotilla.node.cpu;
