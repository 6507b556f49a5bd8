package dev.packtable.frontend.access;

import dev.packtable.store.InvalidRequestException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The claims of a token that hold its scopes. Release 0.3.0 ignores unknown claims and requires the top-level {@code permission}
 * and {@code repositories}. So {@code refs} is valid only inside {@code grants}, and {@code grants} only without those two.
 */
final class ScopeClaims {
    private static final String GRANTS = "grants";
    private static final String PERMISSION = "permission";
    private static final String REPOSITORIES = "repositories";
    private static final String REFS = "refs";
    private static final Set<String> SCOPE_FIELDS = Set.of(PERMISSION, REPOSITORIES, REFS);

    private ScopeClaims() {}

    static Map<String, Object> formatScopes(List<Scope> scopes) {
        return scopes.size() == 1 && !scopes.getFirst().refs().isLimited()
                ? formatScope(scopes.getFirst())
                : Map.of(GRANTS, scopes.stream().map(ScopeClaims::formatScope).toList());
    }

    static Map<String, Object> formatScope(Scope scope) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put(PERMISSION, scope.permission().name().toLowerCase(Locale.ROOT));
        fields.put(REPOSITORIES, scope.repositories());
        if (scope.refs().isLimited()) {
            fields.put(REFS, scope.refs().getPatterns());
        }
        return fields;
    }

    /** Throws if a claim is missing or invalid. */
    static List<Scope> parseScopes(Map<String, Object> claims) {
        if (!claims.containsKey(GRANTS) && !claims.containsKey(REFS)) {
            return List.of(parseScope(claims));
        }
        if (SCOPE_FIELDS.stream().anyMatch(claims::containsKey) || !(claims.get(GRANTS) instanceof List<?> grants)) {
            throw new InvalidRequestException("grants must be a list, without " + SCOPE_FIELDS + " beside it");
        }
        return grants.stream().map(ScopeClaims::parseGrantElement).toList();
    }

    /** An unknown field is an error, since a misspelled {@code refs} must not remove the limit. */
    private static Scope parseGrantElement(Object element) {
        if (!(element instanceof Map<?, ?> fields) || !SCOPE_FIELDS.containsAll(fields.keySet())) {
            throw new InvalidRequestException("an element of grants must be an object with only " + SCOPE_FIELDS);
        }
        return parseScope(fields);
    }

    private static Scope parseScope(Map<?, ?> fields) {
        if (!(fields.get(PERMISSION) instanceof String permission)) {
            throw new InvalidRequestException("permission must be a string");
        }
        return new Scope(
                Permission.valueOf(permission.toUpperCase(Locale.ROOT)),
                parseStrings(fields, REPOSITORIES),
                fields.containsKey(REFS) ? RefPatterns.parse(parseStrings(fields, REFS)) : RefPatterns.UNLIMITED);
    }

    private static List<String> parseStrings(Map<?, ?> fields, String name) {
        if (!(fields.get(name) instanceof List<?> elements) || !isStringList(elements)) {
            throw new InvalidRequestException(name + " must be a list of strings");
        }
        return elements.stream().map(String.class::cast).toList();
    }

    static boolean isStringList(@Nullable Object value) {
        return value instanceof List<?> elements && elements.stream().allMatch(String.class::isInstance);
    }
}
