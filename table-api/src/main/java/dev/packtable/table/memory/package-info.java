/** Tables in memory, for a front end's warm-up and for tests. Depends only on the table API. */
@NullMarked
package dev.packtable.table.memory;

import org.jspecify.annotations.NullMarked;
