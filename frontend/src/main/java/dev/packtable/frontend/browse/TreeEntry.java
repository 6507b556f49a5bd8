package dev.packtable.frontend.browse;

/**
 * One entry of a tree.
 *
 * @param mode six octal digits
 * @param type {@code blob}, {@code tree}, or {@code commit} for a submodule
 */
public record TreeEntry(String name, String mode, String type, String id) {
    static String formatMode(int bits) {
        String digits = Integer.toOctalString(bits);
        return "0".repeat(Math.max(0, 6 - digits.length())) + digits;
    }
}
