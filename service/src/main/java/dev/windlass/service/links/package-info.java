/** Turns the body of a request into rows of links, and counts the links of each account. */
package dev.windlass.service.links;
