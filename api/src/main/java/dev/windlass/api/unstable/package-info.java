/**
 * What the engine offers only for the sake of the built-in components job. Other jobs need none of it, and it may change in
 * any release.
 */
package dev.windlass.api.unstable;
