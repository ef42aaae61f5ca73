//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "doubles256_amd64.h"

// Constants that both instruction sets use.
DATA ·consts+0(SB)/8, $0x3af0000000000000  // Scale
DATA ·consts+8(SB)/8, $0x7fffffffffffffff  // all but the sign
DATA ·consts+16(SB)/8, $0x3fefffffffffffc0 // Keep
DATA ·consts+24(SB)/8, $0x4338000000000000 // 1.5 * 2^52: adding a small integer to its bits adds it to its value
DATA ·consts+32(SB)/8, $0x7ffffffffffff800 // all but the sign and placeMask
DATA ·consts+40(SB)/8, $0x3d00000000000000 // 2^-47
DATA ·consts+48(SB)/8, $0x0170000000000000 // 2^-1000
DATA ·consts+56(SB)/8, $0x3fefffffffffc000 // 1 - 2^-39
GLOBL ·consts(SB), RODATA|NOPTR, $64

DATA ·counting+0(SB)/8, $0
DATA ·counting+8(SB)/8, $1
DATA ·counting+16(SB)/8, $2
DATA ·counting+24(SB)/8, $3
DATA ·counting+32(SB)/8, $4
DATA ·counting+40(SB)/8, $5
DATA ·counting+48(SB)/8, $6
DATA ·counting+56(SB)/8, $7
GLOBL ·counting(SB), RODATA|NOPTR, $64

// TIMES multiplies the lanes of x by a number whose low and high halves are in lo and hi.
#define TIMES(x, lo, hi) \
	VPSRLQ   $32, x, Y14   \
	VPMULUDQ lo, Y14, Y14  \
	VPMULUDQ hi, x, Y15    \
	VPADDQ   Y15, Y14, Y14 \
	VPSLLQ   $32, Y14, Y14 \
	VPMULUDQ lo, x, x      \
	VPADDQ   Y14, x, x

// FIELDS loads the next eight fields into Y0 and Y1.
#define FIELDS \
	VMOVDQU     (SI), X0                \
	VINSERTI128 $1, (SI)(R8*1), Y0, Y0  \
	VMOVDQU     (SI)(R9*1), X1          \
	VINSERTI128 $1, (SI)(R10*1), Y1, Y1 \
	VPSHUFB     Y2, Y0, Y0              \
	VPSHUFB     Y3, Y1, Y1              \
	VPSRLVQ     Y4, Y0, Y0              \
	VPSRLVQ     Y5, Y1, Y1              \
	VPAND       Y6, Y0, Y0              \
	VPAND       Y6, Y1, Y1              \
	ADDQ        DX, SI

// EMIT stores a and b, moves the line in Y7 and Y8 along, and counts down.
#define EMIT(a, b) \
	VMOVDQU a, (DI)    \
	VMOVDQU b, 32(DI)  \
	VPADDQ  Y9, Y7, Y7 \
	VPADDQ  Y9, Y8, Y8 \
	ADDQ    $64, DI    \
	SUBQ    $8, CX

TEXT ·Prefetch(SB), NOSPLIT, $0-24
	MOVQ b_base+0(FP), SI
	MOVQ b_len+8(FP), CX
	TESTQ CX, CX
	JZ   none
	ADDQ SI, CX
	ANDQ $-64, SI

line:
	PREFETCHT0 (SI)
	ADDQ       $64, SI
	CMPQ       SI, CX
	JB         line

none:
	RET

// DECIMAL divides the integers in y by the power of ten whose reciprocal is Y12+Y13.
#define DECIMAL(y) \
	VBROADCASTSD ·consts+24(SB), Y15 \
	VPADDQ       Y15, y, y           \
	VSUBPD       Y15, y, y           \
	VMULPD       Y13, y, Y14         \
	VFMADD213PD  Y14, Y12, y

TEXT ·unpack256(SB), NOSPLIT, $0-48
	MOVQ         dst+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         src+16(FP), SI
	MOVQ         p+24(FP), AX
	MOVQ         l+32(FP), BX
	MOVQ         Packing_Width(AX), DX
	VPBROADCASTQ Packing_Step(AX), Y9
	VPSRLQ       $32, Y9, Y10
	VMOVDQU      ·counting(SB), Y7
	TIMES(Y7, Y9, Y10)
	VPBROADCASTQ Packing_Base(AX), Y8
	VPADDQ       Y8, Y7, Y7
	VPSLLQ       $2, Y9, Y8
	VPADDQ       Y7, Y8, Y8
	VPSLLQ       $3, Y9, Y9
	MOVBQZX      Packing_Decimal(AX), R11
	MOVQ         R11, R8
	ORQ          DX, R8
	JZ           line
	VMOVDQU      layout_pairGather(BX), Y2
	VMOVDQU      layout_pairGather+32(BX), Y3
	VMOVDQU      layout_shift(BX), Y4
	VMOVDQU      layout_shift+32(BX), Y5
	VPBROADCASTQ layout_mask(BX), Y6
	MOVQ         layout_offset+8(BX), R8
	MOVQ         layout_offset+16(BX), R9
	MOVQ         layout_offset+24(BX), R10
	MOVQ         Packing_Unit(AX), R12
	VPBROADCASTQ Packing_Unit(AX), Y10
	VPSRLQ       $32, Y10, Y11
	MOVQ         r+40(FP), BX
	VBROADCASTSD (BX), Y12
	VBROADCASTSD 8(BX), Y13

eight:
	FIELDS
	CMPQ R12, $1
	JE   scaled
	TIMES(Y0, Y10, Y11)
	TIMES(Y1, Y10, Y11)

scaled:
	VPADDQ Y7, Y0, Y0
	VPADDQ Y8, Y1, Y1
	TESTQ  R11, R11
	JZ     ready
	DECIMAL(Y0)
	DECIMAL(Y1)

ready:
	EMIT(Y0, Y1)
	JG eight
	VZEROUPPER
	RET

line:
	EMIT(Y7, Y8)
	JG line
	VZEROUPPER
	RET

// MOMENTS adds the values in Y1 to a sum, and their magnitudes to another.
#define MOMENTS(sum, size) \
	VFMADD231PD Y5, Y1, sum \
	VANDPD      Y6, Y1, Y1  \
	VFMADD231PD Y5, Y1, size

#define FOUR_MOMENTS(at, sum, size) \
	VPADDQ  at(SI)(AX*8), Y2, Y2 \
	VMOVUPD at(DI)(AX*8), Y1     \
	MOMENTS(sum, size)

// SUMS leaves in every lane of Y2, Y3 and Y4 the moments of the points from AX up to CX.
#define SUMS \
	VPXOR      X2, X2, X2          \
	VPXOR      X3, X3, X3          \
	VPXOR      X4, X4, X4          \
	VPXOR      X10, X10, X10       \
	VPXOR      X11, X11, X11       \
	LEAQ       -8(CX), BX          \
	JMP        moreSums            \
eightSums:                         \
	FOUR_MOMENTS(0, Y3, Y4)        \
	FOUR_MOMENTS(32, Y10, Y11)     \
	ADDQ       $8, AX              \
moreSums:                          \
	CMPQ       AX, BX              \
	JL         eightSums           \
	TAIL                           \
	VMASKMOVPD (SI)(AX*8), Y13, Y0 \
	VMASKMOVPD (DI)(AX*8), Y13, Y1 \
	VPADDQ     Y0, Y2, Y2          \
	MOMENTS(Y3, Y4)                \
	ADDQ       $4, AX              \
	TAIL                           \
	VMASKMOVPD (SI)(AX*8), Y13, Y0 \
	VMASKMOVPD (DI)(AX*8), Y13, Y1 \
	VPADDQ     Y0, Y2, Y2          \
	MOMENTS(Y10, Y11)              \
	VADDPD     Y10, Y3, Y3         \
	VADDPD     Y11, Y4, Y4         \
	FOLD(VPADDQ, Y2)               \
	FOLD(VADDPD, Y3)               \
	FOLD(VADDPD, Y4)

TEXT ·moments256(SB), NOSPLIT, $0-48
	MOVQ         t+0(FP), SI
	MOVQ         v+8(FP), DI
	MOVQ         n+16(FP), CX
	VBROADCASTSD ·consts+0(SB), Y5
	VBROADCASTSD ·consts+8(SB), Y6
	XORQ         AX, AX
	SUMS
	VMOVQ      X2, sumT+24(FP)
	VMOVSD     X3, sumV+32(FP)
	VMOVSD     X4, sumAbs+40(FP)
	VZEROUPPER
	RET

// FIRST keeps in best the greatest of Y6's lanes at which Y0 equals want.
#define FIRST(want, best) \
	VCMPPD  $0, want, Y0, Y1 \
	VPAND   Y6, Y1, Y1       \
	VPMAXUD Y1, best, best

// INDEX stores the index whose complement is the greatest of y's lanes.
#define INDEX(y, x, index) \
	FOLD(VPMAXUD, y) \
	VMOVD x, AX      \
	NOTL  AX         \
	MOVQ  AX, index

// There are four values or more. In each pass a vector at zero overlaps its neighbour.
TEXT ·extremes256(SB), NOSPLIT, $0-32
	MOVQ    v+0(FP), DI
	MOVQ    n+8(FP), CX
	VMOVUPD (DI), Y2
	VMOVAPD Y2, Y3
	LEAQ    -4(CX), AX
	SHRQ    $1, AX
	VMOVUPD (DI)(AX*8), Y4
	VMOVAPD Y4, Y5
	LEAQ    -4(CX), BX

bounds:
	VMOVUPD (DI)(AX*8), Y0
	VMOVUPD (DI)(BX*8), Y1
	VMINPD  Y0, Y2, Y2
	VMAXPD  Y0, Y3, Y3
	VMINPD  Y1, Y4, Y4
	VMAXPD  Y1, Y5, Y5
	SUBQ    $4, BX
	SUBQ    $4, AX
	JG      bounds
	VMOVUPD (DI), Y0
	XORL    AX, AX
	TESTQ   BX, BX
	CMOVQLT AX, BX
	VMINPD  (DI)(BX*8), Y4, Y4
	VMAXPD  (DI)(BX*8), Y5, Y5
	VMINPD  Y4, Y2, Y2
	VMAXPD  Y5, Y3, Y3
	FOLD(VMINPD, Y2)
	FOLD(VMAXPD, Y3)

	VPCMPEQD     Y6, Y6, Y6
	VPSUBD       ·counting(SB), Y6, Y6
	VPBROADCASTQ ·counting+32(SB), Y7
	VPXOR        X4, X4, X4
	VPXOR        X5, X5, X5
	FIRST(Y2, Y4)
	FIRST(Y3, Y5)
	LEAQ         -4(CX), AX
	VMOVQ        AX, X0
	VPBROADCASTQ X0, Y0
	VPSUBD       Y0, Y6, Y6

places:
	VMOVUPD (DI)(AX*8), Y0
	FIRST(Y2, Y4)
	FIRST(Y3, Y5)
	VPADDD  Y7, Y6, Y6
	SUBQ    $4, AX
	JG      places
	INDEX(Y4, X4, low+16(FP))
	INDEX(Y5, X5, high+24(FP))
	VZEROUPPER
	RET

// LIST appends the lanes of X2 that DX has bits for.
#define LIST \
	POPCNTL DX, R9                   \
	SHLL    $4, DX                   \
	VPADDD  (R10)(DX*1), X2, X1      \
	VMOVDQU X1, Farthest_near(R8)(DI*4) \
	ADDQ    R9, DI

#define NEAR \
	VCMPPD    $0x1a, Farthest_Dist(R8)(AX*8), Y0, Y1 \
	VMOVMSKPD Y1, DX

TEXT ·listNearAsm(SB), NOSPLIT, $0-24
	MOVQ         f+0(FP), R8
	MOVQ         n+8(FP), CX
	LEAQ         ·setLanes(SB), R10
	VBROADCASTSD Farthest_Limit(R8), Y0
	VPBROADCASTD ·counting+32(SB), X3
	VPXOR        X2, X2, X2
	XORQ         AX, AX
	XORQ         DI, DI
	LEAQ         -4(CX), BX
	JMP          more

four:
	NEAR
	LIST
	VPADDD X3, X2, X2
	ADDQ   $4, AX

more:
	CMPQ  AX, BX
	JL    four
	NEAR
	SUBQ  AX, CX
	BZHIL CX, DX, DX
	LIST
	MOVQ  DI, count+16(FP)
	VZEROUPPER
	RET

// DISTANCE turns some times and the values in Y1 into distances in Y1.
#define DISTANCE(times) \
	VPADDQ       times, Y7, Y0 \
	VSUBPD       Y8, Y0, Y0 \
	VFMSUB213PD  Y3, Y5, Y1 \
	VFNMADD231PD Y4, Y0, Y1 \
	VANDPD       Y6, Y1, Y1

// RANK keeps each lane's greatest of Y1 in Y10, and its next greatest in Y11.
#define RANK \
	VMINPD Y1, Y10, Y0  \
	VMAXPD Y1, Y10, Y10 \
	VMAXPD Y0, Y11, Y11

// RECORD stores the distances in Y1, and keeps in Y9 the index of each lane's greatest.
#define RECORD \
	VMOVUPD   Y1, Farthest_Dist(R8)(AX*8) \
	VCMPPD    $0x1e, Y10, Y1, Y2          \
	VBLENDVPD Y2, Y12, Y9, Y9             \
	RANK

TEXT ·find256(SB), NOSPLIT, $0-56
	MOVQ         f+0(FP), R8
	MOVQ         t+8(FP), SI
	MOVQ         v+16(FP), DI
	MOVQ         n+24(FP), CX
	MOVQ         l+32(FP), BX
	VPBROADCASTQ Line_T(BX), Y7
	VBROADCASTSD Line_V(BX), Y3
	VBROADCASTSD Line_Slope(BX), Y4
	VBROADCASTSD ·consts+0(SB), Y5
	VBROADCASTSD ·consts+8(SB), Y6
	VBROADCASTSD ·consts+24(SB), Y8
	VPSUBQ       Y7, Y8, Y7
	VMOVDQU      ·counting(SB), Y12
	VMOVDQA      Y12, Y9
	VPBROADCASTQ ·counting+32(SB), Y14
	VPXOR        Y10, Y10, Y10
	VPXOR        Y11, Y11, Y11
	XORQ         AX, AX
	LEAQ         -4(CX), BX
	JMP          more

four:
	VMOVUPD (DI)(AX*8), Y1
	DISTANCE((SI)(AX*8))
	RECORD
	VPADDQ  Y14, Y12, Y12
	ADDQ    $4, AX

more:
	CMPQ         AX, BX
	JL           four
	TAIL
	VMASKMOVPD   (SI)(AX*8), Y13, Y0
	VMASKMOVPD   (DI)(AX*8), Y13, Y1
	DISTANCE(Y0)
	VANDPD       Y13, Y1, Y1
	RECORD
	VMOVDQU      Y9, Farthest_lanes(R8)
	VMOVAPD      Y10, Y2
	FOLD(VMAXPD, Y2)
	VMOVSD       X2, Farthest_Top(R8)
	VBROADCASTSD ·consts+16(SB), Y3
	VBROADCASTSD margin+40(FP), Y4
	VFMSUB213PD  Y4, Y3, Y2
	VMOVSD       X2, Farthest_Limit(R8)
	VCMPPD       $0x1d, Y2, Y10, Y10
	VCMPPD       $0x1d, Y2, Y11, Y11
	VMOVMSKPD    Y10, AX
	XORL         BX, BX
	VTESTPD      Y11, Y11
	CMOVQNE      BX, AX
	MOVQ         AX, near+48(FP)
	VZEROUPPER
	RET

// AREAS turns some times and the values in Y1 into areas in Y1, with their places in the low bits.
#define AREAS(times) \
	VPADDQ      times, Y7, Y0 \
	VSUBPD      Y8, Y0, Y0    \
	VFMSUB213PD Y9, Y5, Y1    \
	VMULPD      Y3, Y0, Y0    \
	VFMSUB213PD Y0, Y2, Y1    \
	VANDPD      Y14, Y1, Y1   \
	VORPD       Y12, Y1, Y1

#define FOUR_AREAS(at) \
	VMOVUPD at(DI)(AX*8), Y1 \
	AREAS(at(SI)(AX*8))      \
	RANK                     \
	VPSUBQ  Y6, Y12, Y12

// R8 is the Walk, R9 the bucket's place in Edges, R10 the buckets done, R11 the anchor's time and Y9 its
// scaled value. SI and DI are shifted so that edges index them.
TEXT ·walk256(SB), NOSPLIT, $0-32
	MOVQ         w+0(FP), R8
	MOVQ         Walk_Edges(R8), R9
	MOVQ         Walk_T(R8), SI
	MOVQ         Walk_V(R8), DI
	MOVQ         Walk_Base(R8), AX
	SHLQ         $3, AX
	SUBQ         AX, SI
	SUBQ         AX, DI
	XORQ         R10, R10
	VBROADCASTSD ·consts+0(SB), Y5
	VBROADCASTSD ·consts+24(SB), Y8
	MOVQ         Walk_AnchorT(R8), R11
	VPBROADCASTQ Walk_AnchorT(R8), Y7
	VBROADCASTSD Walk_AnchorV(R8), Y9

bucket:
	VMULPD       Y5, Y9, Y9
	VPSUBQ       Y7, Y8, Y7
	VBROADCASTSD ·consts+8(SB), Y6
	MOVQ         8(R9), AX
	MOVQ         16(R9), CX
	SUMS
	SUBQ         8(R9), CX
	VCVTSI2SDQ   CX, X5, X0
	VBROADCASTSD X0, Y0
	VFNMADD231PD Y0, Y9, Y3    // rise
	IMULQ        R11, CX
	VMOVQ        X2, AX
	SUBQ         CX, AX
	VCVTSI2SDQ   AX, X5, X2
	VBROADCASTSD X2, Y2        // run
	MOVQ         8(R9), CX
	MOVQ         -8(SI)(CX*8), AX
	SUBQ         R11, AX
	VCVTSI2SDQ   AX, X5, X1
	VANDPD       X6, X9, X6
	VADDSD       X6, X4, X4
	VMULSD       X0, X4, X4
	VMULSD       X1, X4, X4
	VMULSD       ·consts+40(SB), X4, X4
	VADDSD       ·consts+48(SB), X4, X4 // margin

	MOVL         $const_placeMask, AX
	VMOVQ        AX, X12
	VPBROADCASTQ X12, Y12
	VPSUBQ       ·counting(SB), Y12, Y12
	VPBROADCASTQ ·counting+32(SB), Y6
	VBROADCASTSD ·consts+32(SB), Y14
	VPXOR        Y10, Y10, Y10
	VPXOR        Y11, Y11, Y11
	MOVQ         (R9), AX
	LEAQ         -8(CX), BX
	JMP          more

eight:
	FOUR_AREAS(0)
	FOUR_AREAS(32)
	ADDQ $8, AX

more:
	CMPQ AX, BX
	JL   eight
	ADDQ $4, BX
	CMPQ AX, BX
	JGE  last
	FOUR_AREAS(0)
	ADDQ $4, AX

last:
	TAIL
	VMASKMOVPD (SI)(AX*8), Y13, Y0
	VMASKMOVPD (DI)(AX*8), Y13, Y1
	AREAS(Y0)
	VANDPD     Y13, Y1, Y1
	RANK
	VMOVAPD    Y10, Y2
	FOLD(VMAXPD, Y2)
	VMOVQ      X2, AX
	NOTL       AX
	ANDL       $const_placeMask, AX
	ADDQ       (R9), AX

	// The pick is proved if no other area reaches the limit.
	VFMSUB132SD  ·consts+56(SB), X4, X2
	VBROADCASTSD X2, Y2
	VCMPPD       $0x15, Y2, Y10, Y10
	VCMPPD       $0x15, Y2, Y11, Y11
	VMOVMSKPD    Y10, BX
	VMOVMSKPD    Y11, DX
	BLSRL        BX, BX
	ORL          BX, DX
	JZ           proved
	SUBQ         (R9), CX
	CMPQ         CX, $1
	CMOVQEQ      (R9), AX
	JE           proved
	CMPB         Walk_Whole(R8), $0
	JE           stop

proved:
	MOVQ         (SI)(AX*8), R11
	VPBROADCASTQ (SI)(AX*8), Y7
	VBROADCASTSD (DI)(AX*8), Y9
	SUBQ         Walk_Base(R8), AX
	MOVQ         picks+8(FP), BX
	MOVL         AX, (BX)(R10*4)
	ADDQ         $8, R9
	INCQ         R10
	CMPQ         R10, n+16(FP)
	JL           bucket

stop:
	MOVQ R10, done+24(FP)
	VZEROUPPER
	RET
