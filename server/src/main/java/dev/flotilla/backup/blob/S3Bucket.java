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
 * @param sdkCredentials in place of keys, the SDK looks for them, as in a pod's or a machine's role
 */
public record S3Bucket(
    @JsonProperty(value = "bucket", required = true) String name,
    String prefix,
    String region,
    @Nullable URI endpoint,
    @Nullable Boolean pathStyle,
    @Nullable String accessKeyId,
    @Nullable String secretAccessKey,
    @Nullable Boolean sdkCredentials) {

  public S3Bucket {
    prefix = CharMatcher.is('/').trimFrom(requireNonNullElse(prefix, ""));
    region = requireNonNullElse(region, "us-east-1");
    checkArgument(
        Stream.of(name, region, accessKeyId, secretAccessKey)
            .noneMatch(it -> it != null && it.isBlank()),
        "the bucket, its region and its keys must not be empty");
    boolean needsKeys = !requireNonNullElse(sdkCredentials, false);
    checkArgument(
        needsKeys == (accessKeyId != null) && needsKeys == (secretAccessKey != null),
        "give either access_key_id and secret_access_key, or \"sdk_credentials\": true");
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
