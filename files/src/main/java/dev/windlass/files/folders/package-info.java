/** Finds the files of a table that lies in a folder, and the columns that are kept outside those files. */
package dev.windlass.files.folders;
