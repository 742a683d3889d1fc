/** The lists of accounts that analysts keep in the cluster: the deny-list and the watchlists. */
package dev.windlass.service.lists;
