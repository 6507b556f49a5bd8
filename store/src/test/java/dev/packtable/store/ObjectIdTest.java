package dev.packtable.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ObjectIdTest {
    @ParameterizedTest
    @EnumSource
    void everyByteCountsInOrderAndEquality(ObjectFormat format) {
        byte[] bytes = new byte[format.getIdLength()];
        new Random(1).nextBytes(bytes);
        ObjectId id = ObjectId.fromRaw(bytes);
        assertThat(id.name()).isEqualTo(HexFormat.of().formatHex(bytes));
        assertThat(id.toByteArray()).isEqualTo(bytes);
        assertThat(ObjectId.fromString(id.name())).isEqualTo(id).hasSameHashCodeAs(id);
        for (int index = 0; index < bytes.length; index++) {
            byte[] changed = bytes.clone();
            changed[index] ^= (byte) 0x80;
            int expectedOrder = Integer.signum(Arrays.compareUnsigned(bytes, changed));
            assertThat(id.getByte(index)).isEqualTo(bytes[index] & 0xff);
            assertThat(id).isNotEqualTo(ObjectId.fromRaw(changed));
            assertThat(Integer.signum(id.compareTo(ObjectId.fromRaw(changed)))).isEqualTo(expectedOrder);
            assertThat(Integer.signum(id.compareTo(changed, 0))).isEqualTo(expectedOrder);
        }
    }

    @Test
    void onlyZeroIdsAreEqualAcrossFormats() {
        assertThat(ObjectFormat.SHA_256.getZeroId()).isEqualTo(ObjectId.zeroId());
        assertThat(ObjectFormat.SHA_256.formatId(ObjectId.zeroId())).isEqualTo("0".repeat(64));
        assertThat(ObjectId.fromString("0".repeat(63) + "1")).isNotEqualTo(ObjectId.zeroId());
        assertThat(ObjectId.fromString("1".repeat(40) + "0".repeat(24)))
                .isNotEqualTo(ObjectId.fromString("1".repeat(40)));
    }

    @Test
    void emptyTreeIdsAreThoseOfGit() {
        assertThat(ObjectFormat.SHA_1.getEmptyTreeId().name()).isEqualTo("4b825dc642cb6eb9a060e54bf8d69288fbee4904");
        assertThat(ObjectFormat.SHA_256.getEmptyTreeId().name())
                .isEqualTo("6ef19b41225c5369f1c104d45d8d85efa9b057b53b14b4b9b939dd74decc5321");
    }

    @Test
    void malformedTextIsRejected() {
        for (String text : new String[] {"", "a".repeat(39), "a".repeat(42), "g".repeat(40), "\u0131".repeat(64)}) {
            assertThat(ObjectId.isId(text)).isFalse();
            assertThatIllegalArgumentException().isThrownBy(() -> ObjectId.fromString(text));
        }
    }
}
