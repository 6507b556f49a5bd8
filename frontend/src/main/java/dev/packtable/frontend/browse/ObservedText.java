package dev.packtable.frontend.browse;

import java.util.function.IntConsumer;

/** Passes the index of each character that is read to {@code listener}, which can throw to end a long match. */
record ObservedText(String text, IntConsumer listener) implements CharSequence {
    @Override
    public char charAt(int index) {
        listener.accept(index);
        return text.charAt(index);
    }

    @Override
    public int length() {
        return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
        return text.subSequence(start, end);
    }

    @Override
    public String toString() {
        return text;
    }
}
