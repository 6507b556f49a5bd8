package dev.packtable.table;

import dev.packtable.table.memory.InMemoryContentTable;
import dev.packtable.table.memory.InMemoryMetadataTable;
import org.junit.jupiter.api.Nested;

class InMemoryTablesTest {
    @Nested
    class Content extends ContentTableContract {
        @Override
        protected ContentTable getTable() {
            return new InMemoryContentTable();
        }
    }

    @Nested
    class Metadata extends MetadataTableContract {
        @Override
        protected MetadataTable getTable() {
            return new InMemoryMetadataTable();
        }
    }
}
