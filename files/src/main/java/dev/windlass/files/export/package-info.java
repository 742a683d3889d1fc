/** Writes labels and links as CSV or Parquet. */
package dev.windlass.files.export;
