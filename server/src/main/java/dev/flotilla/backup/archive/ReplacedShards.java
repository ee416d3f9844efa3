package dev.flotilla.backup.archive;

import dev.flotilla.backup.blob.BlobStore;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The markers that a region's restore leaves in the place that the region uploads to. A region that
 * is only cut off from the fleet may still reach that place, and so learn that it must stop.
 *
 * <p>Each is an empty object named {@code replaced/ERA-SHARD}, in the form of a position. It says
 * that the catalog has published that era of the shard.
 */
public record ReplacedShards(BlobStore place, String fleet) {

  public void mark(int shard, int era) {
    place.put(folder(), Point.nameOf(Point.position(era, shard)), new byte[0]);
  }

  /** By shard, the latest era that is marked. */
  public Map<Integer, Integer> eras() {
    return place
        .list(folder(), "")
        .map(marker -> Point.positionIn(marker.name(), 0))
        .collect(
            Collectors.toMap(
                it -> Math.toIntExact(it.getIndex()),
                it -> Math.toIntExact(it.getTerm()),
                Math::max));
  }

  private String folder() {
    return fleet + "/replaced";
  }
}
