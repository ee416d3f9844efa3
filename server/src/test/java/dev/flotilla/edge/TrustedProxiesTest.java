package dev.flotilla.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.base.Splitter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrustedProxiesTest {
  @ParameterizedTest
  @CsvSource({
    "192.0.2.1, 198.51.100.1, 192.0.2.1",
    "10.1.2.3, '', 10.1.2.3",
    "10.1.2.3, 198.51.100.1 192.0.2.1, 192.0.2.1",
    "10.1.2.3, 198.51.100.1 192.0.2.1 fd00::1, 192.0.2.1",
    "10.1.2.3, 192.0.2.1 fd00::2, fd00::2",
    "10.1.2.3, 192.0.2.1 <script>, 10.1.2.3",
    "10.1.2.3, fe80::1%text, 10.1.2.3"
  })
  void theCallerIsTheLastAddressThatIsNoProxy(String peer, String forwarded, String caller) {
    TrustedProxies proxies = new TrustedProxies(List.of("10.0.0.0/8", "fd00::1"));

    assertThat(proxies.callerOf(peer, Splitter.on(' ').splitToList(forwarded))).isEqualTo(caller);
  }

  @ParameterizedTest
  @ValueSource(strings = {"proxy.example", "10.0.0.0/33", "10.0.0.0/", "*"})
  void takesOnlyAddressesAndNetworks(String network) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new TrustedProxies(List.of(network)))
        .withMessageContaining(network);
  }
}
