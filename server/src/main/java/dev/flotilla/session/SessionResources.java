package dev.flotilla.session;

import dev.flotilla.fleet.Limits;
import dev.flotilla.sqlite.Sqlite;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/** What the sessions of one node have in common. */
record SessionResources(
    Sqlite library,
    Limits limits,
    LongSupplier nanoClock,
    Path tempDir,
    Scratch scratch,
    Allowance.Pool memory,
    Allowance.Pool stagedPages,
    Allowance.Pool temporaryFiles,
    Allowance.Pool answers,
    ConnectionPool connections) {}
