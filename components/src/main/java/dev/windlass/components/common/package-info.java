/**
 * What both jobs share. Each gives an account a slot in one table at the owner of its id, and from then on names it by
 * that {@linkplain dev.windlass.api.Keys#address address}, so that integer and text ids run through the same loop.
 */
package dev.windlass.components.common;
