/** The places that hold backups: a folder, or a bucket of S3. */
package dev.flotilla.backup.blob;
