/** The calls of the components job. {@link dev.windlass.service.endpoints.Components} gathers them. */
package dev.windlass.service.endpoints;
