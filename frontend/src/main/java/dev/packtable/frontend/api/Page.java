package dev.packtable.frontend.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.packtable.store.InvalidRequestException;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One page of a listing. {@code nextPageToken} is null on the last page. */
record Page<T>(List<T> items, @Nullable String nextPageToken) {
    /**
     * Takes a page from the start of {@code candidates}.
     *
     * @param getPosition returns the byte string after which the listing resumes, given the page's last item
     */
    static <T> Page<T> collect(Stream<T> candidates, int pageSize, Function<T, String> getPosition) {
        List<T> items = candidates.limit(pageSize + 1L).toList();
        return items.size() <= pageSize
                ? new Page<>(items, null)
                : new Page<>(items.subList(0, pageSize), encodeToken(getPosition.apply(items.get(pageSize - 1))));
    }

    static String encodeToken(String position) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(position.getBytes(ISO_8859_1));
    }

    static String decodeToken(String token) {
        try {
            return new String(Base64.getUrlDecoder().decode(token), ISO_8859_1);
        } catch (IllegalArgumentException e) {
            throw createTokenError();
        }
    }

    static InvalidRequestException createTokenError() {
        return new InvalidRequestException("page_token must be the next_page_token of an earlier response");
    }

    Map<String, @Nullable Object> toJson(String itemsField, Function<T, Object> convertItem) {
        Map<String, @Nullable Object> json = new LinkedHashMap<>();
        json.put(itemsField, items.stream().map(convertItem).toList());
        json.put("next_page_token", nextPageToken);
        return json;
    }
}
