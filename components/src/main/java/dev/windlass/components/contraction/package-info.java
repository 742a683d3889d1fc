/**
 * Components by contraction. Links only ever merge components, so a window loops over the previous window's roots and
 * not over accounts. {@link dev.windlass.components.contraction.ContractionLoop} tells the story of one window.
 */
package dev.windlass.components.contraction;
