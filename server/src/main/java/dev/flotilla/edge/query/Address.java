package dev.flotilla.edge.query;

/** The database that a URL names. A part that the URL leaves out is empty. */
public record Address(String slug, String name) {}
