/** A client for a Windlass cluster. Start at {@link dev.windlass.client.WindlassClient}. */
package dev.windlass.client;
