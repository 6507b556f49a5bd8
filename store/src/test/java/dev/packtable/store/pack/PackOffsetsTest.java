package dev.packtable.store.pack;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class PackOffsetsTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 1", "3000, 0, 9000", "300, 5000, 3000000", "300, 2147400000, 2147483647"})
    void agreesWithMap(int objectCount, int minNumber, int endNumber) {
        Random random = new Random(objectCount);
        RoaringBitmap objects = RoaringBitmap.bitmapOfUnordered(
                random.ints(objectCount, minNumber, endNumber).toArray());
        RoaringBitmap bases = RoaringBitmap.bitmapOf(
                objects.stream().filter(_ -> random.nextBoolean()).toArray());
        PackOffsets offsets = new PackOffsets(objects, bases);
        Map<Integer, Long> expected = new HashMap<>();
        objects.stream()
                .filter(_ -> random.nextBoolean())
                .forEach(number -> expected.put(number, random.nextLong(1, 1L << 40)));

        expected.forEach(offsets::addEntry);

        RoaringBitmap probes = RoaringBitmap.bitmapOfUnordered(
                random.ints(1000, minNumber, endNumber).toArray());
        probes.add(new int[] {-1, 0, Integer.MAX_VALUE});
        for (int number : RoaringBitmap.or(probes, objects)) {
            assertThat(offsets.isWritten(number)).isEqualTo(expected.containsKey(number));
            assertThat(offsets.getOffset(number))
                    .isEqualTo(
                            bases.contains(number)
                                    ? expected.getOrDefault(number, PackOffsets.UNKNOWN)
                                    : PackOffsets.UNKNOWN);
        }
        assertThat(offsets.listUnwritten().toArray())
                .isEqualTo(objects.stream()
                        .filter(number -> !expected.containsKey(number))
                        .toArray());
    }
}
