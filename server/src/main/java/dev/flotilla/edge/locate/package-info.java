/**
 * Finds the database that bears a name. A route is only a hint and the object is the judge, so a
 * stale cache costs a hop and never gives a wrong answer.
 */
package dev.flotilla.edge.locate;
