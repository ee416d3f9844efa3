/**
 * A node's last defence against running out of memory. It trusts no pool's count: it measures the
 * process, and turns away the tenants for whom most was allocated. See docs/internals/memory.md.
 */
package dev.flotilla.limits.guard;
