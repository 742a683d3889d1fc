/** Times searches over the links of synthetic payments, and checks each answer against a plain search. */
package dev.windlass.bench.near;
