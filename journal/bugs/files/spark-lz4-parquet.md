# Spark's LZ4 Parquet was refused as damaged

**Found by.** The tester of files and everyday use (a model).

**How it showed.** A file of 200,000 rows stopped with "Failed to parse dictionary". Files of up to 20,000 rows were read.

**Cause.** Hadoop's codec writes a page of over 256 KiB as one block of several chunks. The Parquet library reads only blocks of one chunk.

**Fix.** `HadoopLz4` reads the framing, and leaves unframed pages to the library. The library has no setting for codecs, and rewriting the frames in the file's bytes would move every offset, so its context's factory is replaced by reflection.

**Test.** `HadoopLz4Test`, which also fails if a later version of the library drops that field. The file that Spark wrote is read too.

**Cost.** A dependency on one private field of the library.
