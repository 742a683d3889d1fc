/**
 * The engine as the rest of a process sees it: {@link dev.windlass.engine.Engine}, the values that its calls take and
 * return, and {@link dev.windlass.engine.Node}, which puts the packages below together on a platform.
 */
package dev.windlass.engine;
