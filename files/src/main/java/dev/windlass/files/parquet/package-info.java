/** Reads Parquet files as tables of text, and writes labels as Parquet. No other package knows the library. */
package dev.windlass.files.parquet;
