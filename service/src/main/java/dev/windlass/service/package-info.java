/** What a node serves for the components job. */
package dev.windlass.service;
