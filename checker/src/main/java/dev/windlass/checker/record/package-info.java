/** Real HTTP clients that load a cluster and write down every answer. They judge only the form of a reply. */
package dev.windlass.checker.record;
