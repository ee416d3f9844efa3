package dev.flotilla.edge.api.route;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.flotilla.auth.Scope;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.runtime.Failure.Code;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a call's head may hold. Whatever else would change its meaning is refused by {@link #check}.
 *
 * @param pattern the path's segments, where {@code {name}} matches any one
 * @param parameters the query parameters that it honours
 * @param repeatable those of them that may be given more than once
 * @param scopes each opens it to a narrow API token. With none, it is closed to them.
 */
public record Endpoint(
    String method,
    List<String> pattern,
    List<String> parameters,
    Set<String> repeatable,
    Set<Trait> traits,
    List<Scope> scopes) {
  /** How a call differs from the usual. */
  public enum Trait {
    /**
     * The call's change begins by {@link ApiCall#deadline}, as any does, but its answer may come
     * later.
     */
    SLOW,
    /**
     * A repeat with the same {@code Idempotency-Key} gives the first answer, even if that was a
     * suspension's refusal.
     */
    KEYED,
    /** The call changes nothing, so it is safe to repeat with a key or without. */
    HARMLESS,
    /** The call tells an API token of nothing but itself, so it needs no scope. */
    UNSCOPED
  }

  public static Endpoint get(String path) {
    return of("GET", path).with(Trait.HARMLESS);
  }

  public static Endpoint post(String path) {
    return of("POST", path);
  }

  public static Endpoint put(String path) {
    return of("PUT", path);
  }

  public static Endpoint patch(String path) {
    return of("PATCH", path);
  }

  public static Endpoint delete(String path) {
    return of("DELETE", path);
  }

  private static Endpoint of(String method, String path) {
    return new Endpoint(
        method,
        Splitter.on('/').omitEmptyStrings().splitToList(path),
        List.of(),
        Set.of(),
        Set.of(),
        List.of());
  }

  public Endpoint taking(String... more) {
    return new Endpoint(
        method,
        pattern,
        ImmutableList.<String>builder().addAll(parameters).add(more).build(),
        repeatable,
        traits,
        scopes);
  }

  public Endpoint takingMany(String parameter) {
    return new Endpoint(
            method, pattern, parameters, Sets.union(repeatable, Set.of(parameter)), traits, scopes)
        .taking(parameter);
  }

  public Endpoint with(Trait... more) {
    return new Endpoint(
        method,
        pattern,
        parameters,
        repeatable,
        ImmutableSet.<Trait>builder().addAll(traits).add(more).build(),
        scopes);
  }

  /** The endpoint's action must keep to the caller's reach, beyond the names in its path. */
  public Endpoint openTo(Scope... anyOf) {
    return new Endpoint(method, pattern, parameters, repeatable, traits, List.of(anyOf));
  }

  boolean is(Trait trait) {
    return traits.contains(trait);
  }

  /** The segments that stand for the placeholders, if {@code path} is this call's. */
  public Optional<Map<String, String>> match(List<String> path) {
    if (path.size() != pattern.size()) {
      return Optional.empty();
    }
    // Calls differ mostly at their ends.
    for (int i = path.size() - 1; i >= 0; i--) {
      if (!isPlaceholder(pattern.get(i)) && !pattern.get(i).equals(path.get(i))) {
        return Optional.empty();
      }
    }
    Map<String, String> placeholders = new HashMap<>();
    for (int i = 0; i < path.size(); i++) {
      String part = pattern.get(i);
      if (isPlaceholder(part)) {
        placeholders.put(part.substring(1, part.length() - 1), path.get(i));
      }
    }
    return Optional.of(placeholders);
  }

  private static boolean isPlaceholder(String part) {
    return part.charAt(0) == '{';
  }

  /** Throws {@code BAD_REQUEST} for a parameter or a header that the call would not honour. */
  public void check(RequestHead request) {
    request
        .parameters()
        .forEach((name, values) -> {
          if (!parameters.contains(name)) {
            throw Refusals.unsupported("parameter", name, parameters);
          }
          if (values.size() > 1 && !repeatable.contains(name)) {
            throw Code.BAD_REQUEST.because("the parameter \"" + name + "\" is given twice");
          }
        });
    Headers.check(request, this);
  }

  @Override
  public String toString() {
    return method + " /" + String.join("/", pattern);
  }
}
