<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.flotilla</groupId>
    <artifactId>flotilla</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>flotilla-sqlite</artifactId>
  <description>SQLite's C API, through the Foreign Function API.</description>

  <properties>
    <!-- The SQLite that runs tenants' databases: a build from conda-forge that needs only the C library. -->
    <sqlite.channel>https://conda.anaconda.org/conda-forge</sqlite.channel>
    <sqlite.package>linux-64/libsqlite-3.54.1-h0737f62_100.conda</sqlite.package>
    <sqlite.sha256>107ba2f9134b45a6fdaf8d2485f432e3a643fdfaf711a325d0c9139b580b3523</sqlite.sha256>
    <sqlite.folder>${project.build.directory}</sqlite.folder>
    <jemalloc.classifier>natives-linux</jemalloc.classifier>
  </properties>

  <dependencies>
    <dependency>
      <groupId>ch.randelshofer</groupId>
      <artifactId>fastdoubleparser</artifactId>
      <version>2.0.1</version>
    </dependency>
    <dependency>
      <!-- This jar holds jemalloc's shared library alone, and needs none of LWJGL's classes. -->
      <groupId>org.lwjgl</groupId>
      <artifactId>lwjgl-jemalloc</artifactId>
      <version>3.4.3</version>
      <classifier>${jemalloc.classifier}</classifier>
      <scope>runtime</scope>
      <exclusions>
        <exclusion>
          <groupId>org.lwjgl</groupId>
          <artifactId>lwjgl</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>com.google.re2j</groupId>
      <artifactId>re2j</artifactId>
      <version>1.8</version>
    </dependency>
    <dependency>
      <groupId>commons-codec</groupId>
      <artifactId>commons-codec</artifactId>
      <version>1.23.0</version>
    </dependency>
    <dependency>
      <groupId>org.apache.commons</groupId>
      <artifactId>commons-text</artifactId>
      <version>1.15.0</version>
    </dependency>
    <dependency>
      <!-- An index may rest on a change of case, so Unicode's tables must not follow each host's JDK. -->
      <groupId>com.ibm.icu</groupId>
      <artifactId>icu4j</artifactId>
      <version>79.1</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <executions>
          <execution>
            <!-- The library goes beside the classes, for tests, and beside the program's jar. -->
            <id>sqlite</id>
            <goals>
              <goal>exec</goal>
            </goals>
            <phase>generate-resources</phase>
            <configuration>
              <arguments>
                <argument>--enable-native-access=ALL-UNNAMED</argument>
                <argument>-XX:TieredStopAtLevel=1</argument>
                <argument>-cp</argument>
                <classpath>
                  <dependency>org.apache.commons:commons-compress</dependency>
                  <dependency>org.apache.commons:commons-lang3</dependency>
                  <dependency>commons-io:commons-io</dependency>
                  <dependency>com.github.luben:zstd-jni</dependency>
                </classpath>
                <argument>src/build/FetchSqlite.java</argument>
                <argument>${sqlite.channel}/${sqlite.package}</argument>
                <argument>${sqlite.sha256}</argument>
                <argument>${settings.localRepository}/.cache/flotilla</argument>
                <argument>${sqlite.folder}</argument>
                <argument>${program}</argument>
              </arguments>
            </configuration>
          </execution>
        </executions>
        <dependencies>
          <dependency>
            <groupId>org.apache.commons</groupId>
            <artifactId>commons-compress</artifactId>
            <version>1.28.0</version>
          </dependency>
          <dependency>
            <groupId>com.github.luben</groupId>
            <artifactId>zstd-jni</artifactId>
            <version>${zstd.version}</version>
          </dependency>
        </dependencies>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>arm</id>
      <activation>
        <os>
          <arch>aarch64</arch>
        </os>
      </activation>
      <properties>
        <sqlite.package>linux-aarch64/libsqlite-3.51.2-h022381a_0.conda</sqlite.package>
        <sqlite.sha256>22d51ca175abb6792bb31a67c8d13d55de04a1140500fb82629f6fb77e1d28df</sqlite.sha256>
        <jemalloc.classifier>natives-linux-arm64</jemalloc.classifier>
      </properties>
    </profile>
    <profile>
      <!-- For bin/test-arm-sqlite. Keep its version the same as that of the profile above. -->
      <id>arm-version-on-x86</id>
      <properties>
        <sqlite.package>linux-64/libsqlite-3.51.2-h0c1763c_0.conda</sqlite.package>
        <sqlite.sha256>c1ff4589b48d32ca0a2628970d869fa9f7b2c2d00269a3761edc7e9e4c1ab7b8</sqlite.sha256>
        <sqlite.folder>${root}/target/arm-sqlite</sqlite.folder>
        <program>${sqlite.folder}</program>
      </properties>
    </profile>
  </profiles>
</project>
