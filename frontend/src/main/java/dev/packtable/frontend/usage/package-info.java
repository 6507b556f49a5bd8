/**
 * Accounts for the usage of subjects and repositories, and enforces their rate limits, over all front ends. These share
 * only one metadata partition, which no request reads or writes. Depends on the request and admission packages.
 */
@NullMarked
package dev.packtable.frontend.usage;

import org.jspecify.annotations.NullMarked;
