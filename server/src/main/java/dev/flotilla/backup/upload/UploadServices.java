package dev.flotilla.backup.upload;

import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.LoopCalls;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.IntSupplier;

/**
 * What the uploaders of one node share.
 *
 * @param spareCores for hashing and compressing snapshots, which gives way to queries
 * @param sparePuts see {@link OverlappingPuts}
 * @param logs how many the node leads, for any thread
 */
record UploadServices(
    Backup backup,
    LoopCalls onLoop,
    UploadSizes sizes,
    Executor snapshotThreads,
    Executor spareCores,
    Executor expiryThread,
    Executor checkThread,
    Semaphore sparePuts,
    IntSupplier logs) {}
