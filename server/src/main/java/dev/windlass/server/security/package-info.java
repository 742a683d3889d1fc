/** Who may call a node: certificates, tokens and their roles, and the audit log. */
package dev.windlass.server.security;
