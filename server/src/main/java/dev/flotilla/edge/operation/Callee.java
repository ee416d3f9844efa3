package dev.flotilla.edge.operation;

import dev.flotilla.edge.query.Access;

/** What the head of a call comes to: the leave of a user token or an app key, and an operation. */
public record Callee(Access access, String name) {}
