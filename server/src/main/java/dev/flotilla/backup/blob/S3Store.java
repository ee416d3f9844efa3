package dev.flotilla.backup.blob;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.base.Strings.isNullOrEmpty;
import static com.google.common.util.concurrent.Futures.getUnchecked;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Backups in a bucket of S3, or of a store that speaks its API. The client is told its region, its
 * mode and, unless the operator says otherwise, its keys. So it asks nobody for them, a machine's
 * metadata service included.
 */
public final class S3Store implements BlobStore {
  /** A request that hangs is given up, and made again. */
  private static final Duration SILENCE = Duration.ofSeconds(20);

  /** A put may take that long, and as much more as its bytes need at this rate. */
  private static final int SLOWEST_BYTES_PER_MILLI = 128;

  private static final int DELETES_AT_ONCE = 8;

  private final IntFunction<Duration> putTime;
  private final S3Client client;
  private final String bucket;
  private final String prefix;
  private final @Nullable URI endpoint;

  /** A delete has left a marker, and the object's data behind it. */
  private volatile boolean keepsVersions;

  /** Why the last versions could not be deleted, or empty. */
  private volatile String versionsProblem = "";

  /** Why the last purge may have left versions, or empty. */
  private volatile String purgeProblem = "";

  public S3Store(S3Bucket settings) {
    this(settings, bytes -> SILENCE.plusMillis(bytes / SLOWEST_BYTES_PER_MILLI));
  }

  S3Store(S3Bucket settings, IntFunction<Duration> putTime) {
    this.putTime = putTime;
    this.bucket = settings.name();
    this.prefix = settings.prefix().isEmpty() ? "" : settings.prefix() + "/";
    this.endpoint = settings.endpoint();
    var http = UrlConnectionHttpClient.builder().socketTimeout(SILENCE);
    if (endpoint == null || "https".equals(endpoint.getScheme())) {
      http.tlsTrustManagersProvider(BucketTrust::managers);
    }
    this.client =
        S3Client.builder()
            .httpClientBuilder(http)
            .defaultsMode(DefaultsMode.STANDARD)
            .region(Region.of(settings.region()))
            .credentialsProvider(
                settings.accessKeyId() == null
                    ? DefaultCredentialsProvider.builder().build()
                    : StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(
                            settings.accessKeyId(), settings.secretAccessKey())))
            .endpointOverride(settings.endpoint())
            .forcePathStyle(requireNonNullElse(settings.pathStyle(), endpoint != null))
            // Each object has a checksum of its own, and many stores refuse the SDK's.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(it -> it.addExecutionInterceptor(new WholeAnswers()))
            .build();
  }

  /** Reads each body before it is parsed, since the SDK retries no failure of its parsers. */
  private static final class WholeAnswers implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
        Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
      return context
          .responseBody()
          .map(body -> {
            try (body) {
              return new ByteArrayInputStream(body.readAllBytes());
            } catch (IOException e) {
              throw RetryableException.create("its answer broke off: " + e.getMessage(), e);
            }
          });
    }
  }

  @Override
  public void put(String folder, String name, byte[] content) {
    String key = key(folder, name);
    PutObjectRequest request =
        PutObjectRequest.builder()
            .bucket(bucket)
            .key(key)
            .contentMD5(Md5Utils.md5AsBase64(content))
            .overrideConfiguration(it -> it.apiCallAttemptTimeout(putTime.apply(content.length)))
            .build();
    // The socket's timeout bounds only reads. An attempt's deadline interrupts its thread, and that
    // ends a blocked write only on a virtual one.
    try (ExecutorService thread = Executors.newVirtualThreadPerTaskExecutor()) {
      call(
          key,
          () ->
              getUnchecked(
                  thread.submit(() -> client.putObject(request, RequestBody.fromBytes(content)))));
    }
  }

  @Override
  public boolean has(String folder, String name) {
    String key = key(folder, name);
    return call(
        key,
        () -> {
          try {
            client.headObject(head -> head.bucket(bucket).key(key));
            return true;
          } catch (NoSuchKeyException _) {
            return false;
          }
        });
  }

  @Override
  public byte[] get(String folder, String name) {
    String key = key(folder, name);
    return call(key, () -> client.getObjectAsBytes(get -> get.bucket(bucket).key(key)))
        .asByteArrayUnsafe();
  }

  @Override
  public Stream<Listed> list(String folder, String after) {
    return list(folder, "", after);
  }

  @Override
  public Stream<Listed> listStartingWith(String folder, String start) {
    return list(folder, start, start);
  }

  private Stream<Listed> list(String folder, String start, String after) {
    String path = key(folder, "");
    Iterator<ListObjectsV2Response> pages = pages(path + start, path + after);
    List<Listed> all = new ArrayList<>();
    while (pages.hasNext()) {
      all.addAll(call(path, () -> listed(path, next(pages))));
    }
    return inOrder(all, after);
  }

  @Override
  public Page listPage(String folder, String after) {
    String path = key(folder, "");
    return call(
        path,
        () -> {
          ListObjectsV2Response page = next(pages(path, path + after));
          return new Page(inOrder(listed(path, page), after).toList(), !page.isTruncated());
        });
  }

  private Iterator<ListObjectsV2Response> pages(String start, String after) {
    return client
        .listObjectsV2Paginator(list -> list.bucket(bucket).prefix(start).startAfter(after))
        .iterator();
  }

  /** Not every store keeps S3's order. */
  private static Stream<Listed> inOrder(List<Listed> objects, String after) {
    return objects.stream()
        .filter(it -> it.name().compareTo(after) > 0)
        .sorted(Comparator.comparing(Listed::name));
  }

  /** A store that takes a list for the read of an object has found a bucket's name before ours. */
  private ListObjectsV2Response next(Iterator<ListObjectsV2Response> pages) {
    try {
      return pages.next();
    } catch (NoSuchKeyException e) {
      throw new IllegalStateException(
          "its endpoint %s names a bucket; give the store's own address".formatted(endpoint), e);
    }
  }

  private static List<Listed> listed(String start, ListObjectsV2Response page) {
    // The SDK reads any other answer of status 200, such as a proxy's page, as an empty list.
    checkState(page.isTruncated() != null, "its answer is no list of objects");
    checkState(
        !page.isTruncated() || !isNullOrEmpty(page.nextContinuationToken()),
        "it cut a list short, and gave no way to go on");
    return page.contents().stream()
        .map(it ->
            new Listed(
                it.key().substring(start.length()), it.size(), it.lastModified().toEpochMilli()))
        .toList();
  }

  /** One request for each, because stores disagree on the checksum that a batch must carry. */
  @Override
  public void delete(String folder, List<String> names) {
    names.stream()
        .gather(Gatherers.mapConcurrent(DELETES_AT_ONCE, name -> delete(key(folder, name))))
        .forEach(_ -> {});
  }

  /**
   * A bucket with versions would keep the data beyond the retention, and each later list would have
   * to pass the marker. So there the versions themselves go, unless the bucket refuses that.
   */
  private boolean delete(String key) {
    if (keepsVersions && versionsProblem.isEmpty() && deleteVersions(key)) {
      return true;
    }
    if (!call(key, () -> deleteOne(key, null))) {
      return true;
    }
    keepsVersions = true;
    return deleteVersions(key);
  }

  /** Markers go last, or an object would come back for a moment. */
  private boolean deleteVersions(String key) {
    return call(
        key,
        () -> {
          try {
            var found = client.listObjectVersions(list -> list.bucket(bucket).prefix(key));
            Stream.concat(
                    found.versions().stream()
                        .filter(it -> it.key().equals(key))
                        .map(ObjectVersion::versionId),
                    found.deleteMarkers().stream()
                        .filter(it -> it.key().equals(key))
                        .map(DeleteMarkerEntry::versionId))
                .forEachOrdered(version -> deleteOne(key, version));
            versionsProblem = "";
            return true;
          } catch (S3Exception e) {
            if (e.isThrottlingException() || e.statusCode() == HTTP_INTERNAL_ERROR) {
              throw e;
            }
            versionsProblem = String.valueOf(e.getMessage());
            return false;
          }
        });
  }

  /**
   * Versions stay behind a delete that was cut short, or made without the right to them. A bucket
   * that has shown no sign of versions may well refuse to list them, which is then no problem.
   */
  @Override
  public void purge(String folder, long beforeMillis) {
    String path = key(folder, "");
    try {
      var _ = call(path, () -> purgeVersions(path, Instant.ofEpochMilli(beforeMillis)));
      purgeProblem = "";
    } catch (Failure failure) {
      purgeProblem = keepsVersions ? failure.getMessage() : "";
      throw failure;
    }
  }

  /** A key's versions may go on in the next page, and its markers must outlast them. */
  private boolean purgeVersions(String path, Instant before) {
    List<DeleteMarkerEntry> markers = new ArrayList<>();
    for (ListObjectVersionsResponse page :
        client.listObjectVersionsPaginator(list -> list.bucket(bucket).prefix(path))) {
      List<ObjectVersion> hidden =
          page.versions().stream().filter(it -> Boolean.FALSE.equals(it.isLatest())).toList();
      if (!hidden.isEmpty() || !page.deleteMarkers().isEmpty()) {
        keepsVersions = true;
      }
      deleteAll(
          hidden.stream()
              .filter(it -> it.lastModified().isBefore(before))
              .map(it -> Map.entry(it.key(), it.versionId())));
      page.deleteMarkers().stream()
          .filter(it -> it.lastModified().isBefore(before))
          .forEach(markers::add);
      String goesOn = Boolean.TRUE.equals(page.isTruncated()) ? page.nextKeyMarker() : "";
      deleteAll(
          markers.stream()
              .filter(it -> !it.key().equals(goesOn))
              .map(it -> Map.entry(it.key(), it.versionId())));
      markers.removeIf(it -> !it.key().equals(goesOn));
    }
    return true;
  }

  /** Takes pairs of a key and a version. */
  private void deleteAll(Stream<Map.Entry<String, String>> versions) {
    versions
        .gather(
            Gatherers.mapConcurrent(DELETES_AT_ONCE, it -> deleteOne(it.getKey(), it.getValue())))
        .forEach(_ -> {});
  }

  /** Whether it was a marker that came or went. Some stores give 404 for an absent object. */
  private boolean deleteOne(String key, @Nullable String version) {
    try {
      return Boolean.TRUE.equals(
          client.deleteObject(it -> it.bucket(bucket).key(key).versionId(version)).deleteMarker());
    } catch (S3Exception e) {
      if (e.statusCode() != HTTP_NOT_FOUND || e instanceof NoSuchBucketException) {
        throw e;
      }
      return false;
    }
  }

  @Override
  public boolean isBucket() {
    return true;
  }

  @Override
  public Optional<String> warning() {
    return Stream.of(versionsProblem, purgeProblem)
        .filter(problem -> !problem.isEmpty())
        .findFirst()
        .map(problem ->
            ("the backup bucket %s keeps the versions of deleted objects, and with them deleted"
                    + " data; let the keys list and delete versions: %s")
                .formatted(bucket, problem));
  }

  private String key(String folder, String name) {
    return prefix + folder + "/" + name;
  }

  private <T> T call(String key, Supplier<T> request) {
    try {
      return request.get();
    } catch (NoSuchKeyException e) {
      throw Code.NOT_FOUND.because("the backup lacks " + key);
    } catch (RuntimeException e) {
      // Whatever a store answers, it must not pass for a bug of ours, which stops the node.
      Throwable cause = e instanceof UncheckedExecutionException ? requireNonNull(e.getCause()) : e;
      throw Code.UNAVAILABLE.because(
          "the backup bucket " + bucket + " failed: " + cause.getMessage());
    }
  }
}
