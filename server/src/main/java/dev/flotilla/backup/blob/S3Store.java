package dev.flotilla.backup.blob;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.base.Strings.isNullOrEmpty;
import static com.google.common.util.concurrent.Futures.getUnchecked;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.flotilla.runtime.Failure.Code;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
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
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Backups in a bucket of S3, or of a store that speaks its API. The client is told its keys, its
 * region and its mode, so it asks nobody for them, a machine's metadata service included.
 */
public final class S3Store implements BlobStore {
  /** A request that hangs is given up, and made again. */
  private static final Duration SILENCE = Duration.ofSeconds(20);

  /** A put may take that long, and as much more as its bytes need at this rate. */
  private static final int SLOWEST_BYTES_PER_MILLI = 128;

  private final IntFunction<Duration> putTime;
  private final S3Client client;
  private final String bucket;
  private final String prefix;

  public S3Store(S3Bucket settings) {
    this(settings, bytes -> SILENCE.plusMillis(bytes / SLOWEST_BYTES_PER_MILLI));
  }

  S3Store(S3Bucket settings, IntFunction<Duration> putTime) {
    this.putTime = putTime;
    this.bucket = settings.name();
    this.prefix = settings.prefix().isEmpty() ? "" : settings.prefix() + "/";
    this.client =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder().socketTimeout(SILENCE))
            .defaultsMode(DefaultsMode.STANDARD)
            .region(Region.of(settings.region()))
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(settings.accessKeyId(), settings.secretAccessKey())))
            .endpointOverride(settings.endpoint())
            .forcePathStyle(settings.endpoint() != null)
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
    String start = key(folder, "");
    Iterator<ListObjectsV2Response> pages =
        client
            .listObjectsV2Paginator(
                list -> list.bucket(bucket).prefix(start).startAfter(start + after))
            .iterator();
    List<Listed> all = new ArrayList<>();
    while (pages.hasNext()) {
      all.addAll(call(start, () -> listed(start, pages.next())));
    }
    // Not every store keeps S3's order.
    return all.stream()
        .filter(it -> it.name().compareTo(after) > 0)
        .sorted(Comparator.comparing(Listed::name));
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
    for (String name : names) {
      String key = key(folder, name);
      call(key, () -> client.deleteObject(delete -> delete.bucket(bucket).key(key)));
    }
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
