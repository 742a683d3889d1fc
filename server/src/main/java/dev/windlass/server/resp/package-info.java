/** Lookups by the Redis protocol, RESP 2 and 3, under the same guard and the same account of memory as HTTP. */
package dev.windlass.server.resp;
