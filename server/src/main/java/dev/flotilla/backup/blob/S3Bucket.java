package dev.flotilla.backup.blob;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.CharMatcher;
import java.net.URI;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A place in an S3-compatible store.
 *
 * @param endpoint absent for Amazon's own
 * @param pathStyle whether a request names the bucket in its path, and not in its host. If absent,
 *     it does wherever there is an endpoint.
 */
public record S3Bucket(
    @JsonProperty(value = "bucket", required = true) String name,
    String prefix,
    String region,
    @Nullable URI endpoint,
    @Nullable Boolean pathStyle,
    @JsonProperty(required = true) String accessKeyId,
    @JsonProperty(required = true) String secretAccessKey) {

  public S3Bucket {
    prefix = CharMatcher.is('/').trimFrom(requireNonNullElse(prefix, ""));
    region = requireNonNullElse(region, "us-east-1");
    checkArgument(
        Stream.of(name, region, accessKeyId, secretAccessKey).noneMatch(String::isBlank),
        "the bucket, its region and its keys must not be empty");
    checkArgument(
        endpoint == null
            || (endpoint.getHost() != null
                && String.valueOf(endpoint.getScheme()).matches("https?")),
        "endpoint must be a URL such as https://s3.example.com");
  }

  /** Leaves the keys out. */
  @Override
  public String toString() {
    return "s3://" + name + "/" + prefix;
  }
}
