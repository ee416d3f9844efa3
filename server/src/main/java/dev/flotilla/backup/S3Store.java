package dev.flotilla.backup;

import dev.flotilla.runtime.Failure.Code;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/**
 * Backups in a bucket of S3, or of a store that speaks its API. The client is told its keys, its
 * region and its mode, so it asks nobody for them, a machine's metadata service included.
 */
final class S3Store implements BlobStore {
  /** A request that hangs is given up, and made again. */
  private static final Duration SILENCE = Duration.ofSeconds(20);

  private final S3Client client;
  private final String bucket;
  private final String prefix;

  S3Store(BackupSettings.Bucket settings) {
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
            .build();
  }

  @Override
  public void put(String folder, String name, byte[] content) {
    String key = key(folder, name);
    call(
        key,
        () -> client.putObject(put -> put.bucket(bucket).key(key), RequestBody.fromBytes(content)));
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
    return Stream.generate(
            () -> pages.hasNext() ? call(start, () -> listed(start, pages.next())) : null)
        .takeWhile(Objects::nonNull)
        .flatMap(List::stream);
  }

  private static List<Listed> listed(String start, ListObjectsV2Response page) {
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

      throw Code.UNAVAILABLE.because("the backup bucket " + bucket + " failed: " + e.getMessage());
    }
  }
}
